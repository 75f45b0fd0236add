// The screens of a device that has no account yet.

import { consentForm } from "/lib/consent.js";
import { awaitAccount, awaitOwnAccount, deviceKey, earlierKeys, hold, recoveredOnly, sampleMembers } from "/lib/device.js";
import { h } from "/lib/dom.js";
import { keyFromSeed } from "/lib/keys.js";
import * as money from "/lib/money.js";
import * as orders from "/lib/orders.js";
import { choice, field, form, heading, note } from "/lib/parts.js";
import { chosenPin, newPinFields, Pin } from "/lib/pin.js";
import { declined } from "/lib/region.js";
import { link, replace } from "/lib/router.js";
import { t } from "/lib/words.js";
import { recoverySteps } from "/wallet/devices.js";
import { home } from "/wallet/home.js";
import { chooseFirstLimit, limitField, setFirstLimit } from "/wallet/limit.js";

export async function welcome({ network }, _, signal) {
  return [
    h(
      "section.sea",
      h("p", network.charter.name),
      h("h1", t("Your wallet on {island}", { island: network.here.title })),
      h("p", t("Its key is made on this device, and never leaves it.")),
    ),
    sampleMembers(network),
    h("a.button", { href: "#enrol" }, t("I have an invitation")),
    h("a.button.quiet", { href: "#claim" }, t("I have a letter about my account")),
    h("a.button.quiet", { href: "#join" }, t("I have a wallet on another device")),
    h("a.button.quiet", { href: "#recover" }, t("I have lost my phone or my key")),
    h("p.aside", t("New here? A registrar at the cooperative's office will invite you.")),
    await earlierKeys(network, "wallet", signal),
  ];
}

const refusals = {
  not_entitled: t("No registrar here made that invitation. Check it, or ask for another."),
  invitation_used: t("That invitation has already been used. If it was not you, tell a registrar."),
};

// A mail may have wrapped it, or put it between brackets. It may come with what "account invite" prints around it.
const printedAround = /^.*islandline\s+enrol\s|Should it go astray.*/gs;
const readInvitation = (text = "") => /([a-z0-9]+)\.([0-9a-f]{64})\W*$/.exec(text.replace(printedAround, "").replace(/[\s\p{Cf}]/gu, "").toLowerCase()) ?? [];

export function enrol({ network }, { invitation }, signal) {
  async function accept(fields) {
    const [, name, seed] = readInvitation(fields.invitation);
    const [digits, daily] = [chosenPin(fields), money.parse(fields.daily)];
    await network.here.catchUp(); // The island may be new to this device, or have been restored.
    const region = network.region(name);
    if (!region) throw new Error(t("An invitation is an island's name, a dot, and 64 letters and digits."));
    if (region !== network.here)
      return location.assign(`${region.doors[0]}/wallet${link("enrol", { invitation: `${name}.${seed}` })}`);

    // The invitation fixes the order's id and the device keeps its key, so a second try is the same order.
    const [key, invited] = [await deviceKey(network, "wallet"), await keyFromSeed(seed)];
    const body = await orders.signOrder(
      { region, number: 0, key: invited },
      invited.id.slice(0, 32),
      orders.enrol(key.id),
    );
    const receipt = await region.ask("/v1/orders", { body, patient: true }).catch((problem) => {
      const { code, message } = problem;
      throw new Error(declined(problem) ? (refusals[code] ?? message) : t("{reason} It is safe to try again.", { reason: message }));
    });
    await network.shelf.put(`invitation/${invited.id}`, receipt.opened);
    const held = { key, address: receipt.opened };
    await new Pin(network.shelf, key).set(digits);
    await chooseFirstLimit(network, held.address, daily);
    await setFirstLimit(network, held).catch(console.debug); // The first screen tries again.
    await hold(network, "wallet", held);
  }
  return [
    heading(t("Open your account")),
    h(
      "section.card",
      consentForm(
        accept,
        { consent: t("A registrar gave this invitation to me"), signal },
        field(
          t("Invitation"),
          { name: "invitation", class: "code", value: invitation, required: true, autocapitalize: "none" },
          t("It works once."),
        ),
        limitField(),
        newPinFields(),
        note(
          "plain",
          t("The account's key will be kept in this browser only. Do not use a private window, or clear this site's data."),
        ),
        h("button", t("Open my account")),
      ),
    ),
  ];
}

/** Nobody but a registrar can ask whether an invitation has been used, short of using it. */
export async function alreadyEnrolled(wallet, { invitation }, signal) {
  const [, , seed] = readInvitation(invitation);
  const opened = seed && (await wallet.network.shelf.get(`invitation/${(await keyFromSeed(seed)).id}`));
  if (signal.aborted) return undefined;
  if (!seed || opened === wallet.home.address) return replace("");
  const words = opened
    ? t("That invitation has been used. It opened {address}, whose key is under Devices.", { address: opened })
    : t("This browser already has a wallet, so it did nothing with that invitation. If that is for someone else, open it on their own device.");
  return [note("plain", words), home(wallet, {}, signal)];
}

export function join(app, _, signal) {
  return awaitOwnAccount(
    app,
    signal,
    t("Add this device"),
    h(
      "p",
      t("Type your address, and point the camera of the device that has your wallet at this code. Or paste the key there, under Devices."),
    ),
  );
}

export function recover(app, _, signal) {
  const fits = recoveredOnly(app.network, app.page);
  const waiting = h("p.aside", t("Waiting for two registrars to give your account to this device…"));
  return awaitAccount({ ...app, fits, waiting }, signal, t("Recover your account"), recoverySteps());
}

/** A link to pay opens at the payee's island, but a key is only found at its own. */
export function visitor({ network }) {
  function goHome({ region }) {
    localStorage.setItem("home", region);
    location.replace(`${network.region(region).doors[0]}/wallet${location.hash}`);
  }
  network.here.catchUp().catch(console.debug); // Nothing else here would hear of a new charter or new pages.
  const others = network.regions.filter((region) => region !== network.here).map(({ name, title }) => [name, title]);
  return [
    heading(t("Where is your wallet?")),
    h("p", t("This browser has no wallet from {island}.", { island: network.here.title })),
    sampleMembers(network),
    others.length > 0 &&
      h(
        "section.card",
        form(
          goHome,
          choice(t("I am visiting from"), "region", others, localStorage.getItem("home")),
          h("button", t("Continue in my wallet")),
        ),
      ),
    h("a.button.quiet", { href: "#" }, t("Set up a wallet here")),
  ];
}
