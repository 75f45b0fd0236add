import { earlierKeys, startAgain } from "/lib/device.js";
import { h } from "/lib/dom.js";
import { icon } from "/lib/icons.js";
import { fingerprint, isKey } from "/lib/keys.js";
import { orderForm } from "/lib/order-form.js";
import * as orders from "/lib/orders.js";
import { choice, facts, field, form, heading, note } from "/lib/parts.js";
import { go, link, replace } from "/lib/router.js";
import { withinReach } from "/wallet/reach.js";
import { dot, inEnglish, t } from "/lib/words.js";

export async function devices(wallet, _, signal) {
  const { network, home, names } = wallet;
  const reached = await withinReach(wallet);
  const { keys } = reached.summary;
  function row({ key, read_only }) {
    const mine = key === wallet.key.id;
    return h(
      "li.row",
      h("span.disc", icon("device")),
      h(
        "a.what",
        { href: link("name-device", { key }) },
        names.device(key) && h("b", h("bdi", names.device(key))),
        h(names.device(key) ? "small.code" : "b.code", fingerprint(key)),
        h("small", mine && [t("This device"), dot], read_only ? t("Can only look") : t("Can pay")),
      ),
      !mine && home.spends && h("a", { href: link("remove-device", { key }), "aria-label": t("Remove {key}", { key: fingerprint(key) }) }, t("Remove")),
    );
  }
  function review({ key }) {
    const pasted = key.replace(/[\s\p{Cf}]/gu, "").toLowerCase();
    if (!isKey(pasted)) throw new Error(t("A device's key is 64 letters and digits."));
    go("add-device", { key: pasted });
  }
  return [
    heading(t("Devices")),
    reached !== home &&
      note("plain", t("{home} cannot be reached. These are the devices that can use your purse on {island}. You can remove one here.", { home: home.region.title, island: reached.region.title })),
    h("ul.card.rows", keys.map(row)),
    h("p.aside", t("Choose a device to name it.")),
    home.spends &&
      keys.filter(({ read_only }) => !read_only).length === 1 &&
      note("plain", t("With a second device that can pay, you keep your account if this one is lost.")),
    !home.spends && moreRights(wallet),
    home.spends && reached === home && h(
      "section.card.stack",
      h("h2", t("Add a device")),
      h(
        "p",
        t("On the new device, open {link} and choose “I have a wallet on another device”. Then choose Scan on this one, and point it at that code.", { link: `${location.host}/wallet` }),
      ),
      form(
        review,
        field(t("Or paste its key"), { name: "key", class: "code", required: true }),
        h("button.quiet", t("Review")),
      ),
    ),
    await earlierKeys(network, "wallet", signal),
    h("a", { href: "#lost-key" }, t("What to do if a phone or its key is lost")),
    h("a", { href: "#inherit" }, t("I have inherited an account")),
  ];
}

/** An account takes a key only once, so other rights need another key. */
const moreRights = ({ network, key }) =>
  h(
    "section.card.stack",
    h("h2", t("To pay from this device")),
    h("p", t("It needs a new key, which a device that can pay must add. It keeps this one too.")),
    form(() => startAgain(network, "wallet", key, "join"), h("button.quiet", t("Show a new key"))),
  );

/** A second wallet must be able to take a lost one's place. A till on a counter need not. */
export function addDevice(wallet, { key, for: page }, signal) {
  if (!isKey(key)) throw new Error(t("That link has no device's key in it."));
  const details = [
    [inEnglish("Check code"), fingerprint(key)],
    [inEnglish("Your address"), wallet.home.address],
  ];
  const about = { title: inEnglish("New device"), done: inEnglish("Device added"), facts: details };
  const rights = [
    ["pay", t("Pay, and do all that this one can")],
    ["look", t("Only look, and be paid as a till")],
  ];
  async function compose({ rights, name }) {
    await wallet.names.write("devices", [key, name]);
    return [wallet.home, orders.addKey(key, rights !== "pay"), about];
  }
  return [
    heading(t("Add a device"), "#devices"),
    note(
      "bad",
      t("Go on only if the device is yours, is in front of you, and shows the same check code. A device that may pay can spend your money. Nobody needs this in order to pay you."),
    ),
    h(
      "section.card",
      orderForm(
        wallet,
        { compose, consent: t("That device is mine, and is in front of me"), signal },
        facts(...about.facts),
        nameField(wallet, key),
        choice(t("It may"), "rights", rights, page === "till" ? "look" : "pay"),
        h("button", t("Add this device")),
      ),
    ),
  ];
}

export function removeDevice(wallet, { key }, signal) {
  if (!isKey(key)) throw new Error(t("That link has no device's key in it."));
  const about = {
    title: inEnglish("Removing a device"),
    done: inEnglish("Device removed"),
    lasting: true,
    removes: key,
    facts: [[inEnglish("Name"), wallet.names.device(key)], [inEnglish("Check code"), fingerprint(key)]],
  };
  async function compose() {
    // If no island answers, the order waits on this device for home.
    const account = await withinReach(wallet, key).catch(() => wallet.home);
    const where = account === wallet.home ? [] : [[inEnglish("Removed from"), wallet.describe(account.region)]];
    return [account, orders.revokeKey(key), { ...about, facts: [...about.facts, ...where] }];
  }
  return [
    heading(t("Remove a device"), "#devices"),
    h(
      "section.card",
      orderForm(
        wallet,
        { compose, consent: t("I want that device removed"), signal },
        facts(...about.facts),
        h(
          "p",
          t("It stops working at once on each island that this device can reach. The others hear of it by the next link or boat. Any mandate that it gave ends too, and can be given again under Mandates."),
        ),
        h("button", t("Remove it")),
      ),
    ),
  ];
}

const nameField = ({ names }, key) =>
  field(t("Name (optional)"), { name: "name", value: names.device(key), maxlength: 40, placeholder: t("Kitchen tablet") }, t("Only this device will know it."));

export function nameDevice(wallet, { key }) {
  if (!isKey(key)) throw new Error(t("That link has no device's key in it."));
  const save = ({ name }) => wallet.names.write("devices", [key, name]).then(() => replace("devices"));
  return [
    heading(t("Name a device"), "#devices"),
    h("section.card", form(save, facts([t("Check code"), fingerprint(key)]), nameField(wallet, key), h("button", t("Save the name")))),
  ];
}

export const lostKey = () => [heading(t("If a key is lost"), "#devices"), recoverySteps()];

export const inherit = ({ network, key }) => [
  heading(t("Inherit an account"), "#devices"),
  h(
    "section.card.stack",
    h("p", t("Two registrars give the account to a new key on this device. Your own key is kept, and Devices then offers a way back to it.")),
    form(() => startAgain(network, "wallet", key, "recover"), h("button", t("Show the registrars a new key"))),
  ),
];

export function recoverySteps() {
  return h(
    "section.card.stack",
    h("p", t("Your money is in the cooperative's ledger, not in the phone.")),
    h(
      "ol.steps",
      h("li", h("b", t("Do you have another device?")), " ", t("Open Devices there and remove the lost one.")),
      h(
        "li",
        h("b", t("If not, tell a registrar at once.")),
        " ", t("They can freeze the account so that nobody spends from it."),
      ),
      h(
        "li",
        h("b", t("Take a new phone to the office.")),
        " ", t("Choose “I have lost my phone or my key”. Two registrars who know you give the account to that phone's key."),
      ),
    ),
  );
}
