// @ts-check

import { startAgain } from "/lib/device.js";
import { consentForm } from "/lib/consent.js";
import { h } from "/lib/dom.js";
import { form, heading, note, verdict } from "/lib/parts.js";
import { chosenPin, lockedOut, newPinFields } from "/lib/pin.js";
import { t } from "/lib/words.js";
import { keeping } from "/wallet/keeping.js";
import { limitFacts, notYetInForce, raiseNote } from "/wallet/limit.js";

/** @param {any} wallet */
export async function safety(wallet) {
  const { home, pin, network } = wallet;
  const limit = await limitFacts(home);
  const mayChange = home.spends && !pin.isLocked;
  return [
    heading(t("Safety")),
    h(
      "section.card.stack",
      h("h2", t("PIN")),
      h("p", pin.isLocked ? lockedOut : pin.isSet ? t("Each order from this device asks for its PIN.") : t("This device has no PIN.")),
      mayChange && h("a.button.quiet", { href: "#pin" }, pin.isSet ? t("Change the PIN") : t("Set a PIN")),
      pin.isSet && h("a", { href: "#forgotten-pin" }, t("I have forgotten the PIN")),
    ),
    h(
      "section.card.stack",
      h("h2", t("Daily limit")),
      limit,
      raiseNote(home.summary?.limit),
      await notYetInForce(network, home),
      h("p.aside", t("It counts all that leaves the account, from any device. Money in a travel purse can be spent besides, so keep little there.")),
      mayChange && h("a.button.quiet", { href: "#limit" }, home.summary?.limit ? t("Change the limit") : t("Set a limit")),
    ),
    wallet.purseRegions.map((/** @type {any} */ region) => purseLimit(wallet, region)),
    await keeping(),
  ];
}

/** Each purse keeps its own count. The screen does not wait for its island. @param {any} wallet @param {any} region */
function purseLimit(wallet, region) {
  const card = h("section.card.stack", h("h2", wallet.describe(region)));
  wallet
    .purse(region)
    .then((/** @type {any} */ purse) => purse && limitFacts(purse))
    .catch(console.debug)
    .then((/** @type {unknown} */ limit) => card.append(h("div.stack", limit ?? h("p.aside", t("{island} has not said what is left of its limit.", { island: region.title })))));
  return card;
}

/** @param {any} wallet */
export function changePin({ pin }) {
  const card = h("section.card", { role: "status" });
  /** @param {Record<string, string>} fields */
  async function change(fields) {
    await pin.set(chosenPin(fields), fields.pin);
    card.replaceChildren(verdict("good", t("PIN set")));
  }
  card.append(form(change, pin.field(t("Present PIN")), newPinFields(), h("button", t("Save the PIN"))));
  return [heading(t("PIN"), "#safety"), card];
}

/** Nothing on the phone can lift a PIN, or a thief could. @param {any} wallet @param {unknown} _ @param {AbortSignal} signal */
export const forgottenPin = ({ network, key }, _, signal) => [
  heading(t("A forgotten PIN"), "#safety"),
  h(
    "section.card",
    consentForm(
      () => startAgain(network, "wallet", key),
      { consent: t("I mean to set this device up again"), signal },
      h("p", t("Your money is safe. This device needs a new key, which another of your devices can add, or else two registrars.")),
      h("button", t("Set this device up again")),
    ),
  ),
];

/** @param {any} wallet */
export function pinWarning({ pin, home, network }) {
  if (pin.isLocked) return note("bad", lockedOut);
  const lacksPin = !pin.isSet && home.spends && !network.demo;
  return lacksPin && note("plain", t("Whoever picks up this phone can spend from it."), " ", h("a", { href: "#safety" }, t("Set a PIN and a limit")));
}
