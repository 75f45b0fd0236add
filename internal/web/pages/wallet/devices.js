import { earlierKeys, startAgain } from "/lib/device.js";
import { h } from "/lib/dom.js";
import { icon } from "/lib/icons.js";
import { fingerprint, isKey } from "/lib/keys.js";
import { orderForm } from "/lib/order-form.js";
import * as orders from "/lib/orders.js";
import { choice, facts, field, form, heading, note } from "/lib/parts.js";
import { go, link, replace } from "/lib/router.js";
import { withinReach } from "/wallet/reach.js";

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
        h("small", mine && "This device · ", read_only ? "Can only look" : "Can pay"),
      ),
      !mine && home.spends && h("a", { href: link("remove-device", { key }), "aria-label": `Remove ${fingerprint(key)}` }, "Remove"),
    );
  }
  function review({ key }) {
    const pasted = key.replace(/[\s\p{Cf}]/gu, "").toLowerCase();
    if (!isKey(pasted)) throw new Error("A device's key is 64 letters and digits.");
    go("add-device", { key: pasted });
  }
  return [
    heading("Devices"),
    reached !== home &&
      note("plain", `${home.region.title} cannot be reached. These are the devices that can use your purse on ${reached.region.title}. You can remove one here.`),
    h("ul.card.rows", keys.map(row)),
    h("p.aside", "Choose a device to name it."),
    home.spends &&
      keys.filter(({ read_only }) => !read_only).length === 1 &&
      note("plain", "With a second device that can pay, you keep your account if this one is lost."),
    !home.spends && moreRights(wallet),
    home.spends && reached === home && h(
      "section.card.stack",
      h("h2", "Add a device"),
      h(
        "p",
        `On the new device, open ${location.host}/wallet and choose “I have a wallet on another device”. Then choose Scan on this one, and point it at that code.`,
      ),
      form(
        review,
        field("Or paste its key", { name: "key", class: "code", required: true }),
        h("button.quiet", "Review"),
      ),
    ),
    await earlierKeys(network, "wallet", signal),
    h("a", { href: "#lost-key" }, "What to do if a phone or its key is lost"),
    h("a", { href: "#inherit" }, "I have inherited an account"),
  ];
}

/** An account takes a key only once, so other rights need another key. */
const moreRights = ({ network, key }) =>
  h(
    "section.card.stack",
    h("h2", "To pay from this device"),
    h("p", "It needs a new key, which a device that can pay must add. It keeps this one too."),
    form(() => startAgain(network, "wallet", key, "join"), h("button.quiet", "Show a new key")),
  );

/** A second wallet must be able to take a lost one's place. A till on a counter need not. */
export function addDevice(wallet, { key, for: page }, signal) {
  if (!isKey(key)) throw new Error("That link has no device's key in it.");
  const details = [
    ["Check code", fingerprint(key)],
    ["Your address", wallet.home.address],
  ];
  const about = { title: "New device", done: "Device added", facts: details };
  const rights = [
    ["pay", "Pay, and do all that this one can"],
    ["look", "Only look, and be paid as a till"],
  ];
  async function compose({ rights, name }) {
    await wallet.names.write("devices", [key, name]);
    return [wallet.home, orders.addKey(key, rights !== "pay"), about];
  }
  return [
    heading("Add a device", "#devices"),
    note(
      "bad",
      "Go on only if the device is yours, is in front of you, and shows the same check code. A device that may pay can spend your money. Nobody needs this in order to pay you.",
    ),
    h(
      "section.card",
      orderForm(
        wallet,
        { compose, consent: "That device is mine, and is in front of me", signal },
        facts(...about.facts),
        nameField(wallet, key),
        choice("It may", "rights", rights, page === "till" ? "look" : "pay"),
        h("button", "Add this device"),
      ),
    ),
  ];
}

export function removeDevice(wallet, { key }, signal) {
  if (!isKey(key)) throw new Error("That link has no device's key in it.");
  const about = {
    title: "Removing a device",
    done: "Device removed",
    lasting: true,
    removes: key,
    facts: [["Name", wallet.names.device(key)], ["Check code", fingerprint(key)]],
  };
  async function compose() {
    // If no island answers, the order waits on this device for home.
    const account = await withinReach(wallet, key).catch(() => wallet.home);
    const where = account === wallet.home ? [] : [["Removed from", wallet.describe(account.region)]];
    return [account, orders.revokeKey(key), { ...about, facts: [...about.facts, ...where] }];
  }
  return [
    heading("Remove a device", "#devices"),
    h(
      "section.card",
      orderForm(
        wallet,
        { compose, consent: "I want that device removed", signal },
        facts(...about.facts),
        h(
          "p",
          "It stops working at once on each island that this device can reach. The others hear of it by the next link or boat. Any mandate that it gave ends too, and can be given again under Mandates.",
        ),
        h("button", "Remove it"),
      ),
    ),
  ];
}

const nameField = ({ names }, key) =>
  field("Name (optional)", { name: "name", value: names.device(key), maxlength: 40, placeholder: "Kitchen tablet" }, "Only this device will know it.");

export function nameDevice(wallet, { key }) {
  if (!isKey(key)) throw new Error("That link has no device's key in it.");
  const save = ({ name }) => wallet.names.write("devices", [key, name]).then(() => replace("devices"));
  return [
    heading("Name a device", "#devices"),
    h("section.card", form(save, facts(["Check code", fingerprint(key)]), nameField(wallet, key), h("button", "Save the name"))),
  ];
}

export const lostKey = () => [heading("If a key is lost", "#devices"), recoverySteps()];

export const inherit = ({ network, key }) => [
  heading("Inherit an account", "#devices"),
  h(
    "section.card.stack",
    h("p", "Two registrars give the account to a new key on this device. Your own key is kept, and Devices then offers a way back to it."),
    form(() => startAgain(network, "wallet", key, "recover"), h("button", "Show the registrars a new key")),
  ),
];

export function recoverySteps() {
  return h(
    "section.card.stack",
    h("p", "Your money is in the cooperative's ledger, not in the phone."),
    h(
      "ol.steps",
      h("li", h("b", "If you have another device,"), " open Devices there and remove the lost one."),
      h(
        "li",
        h("b", "If not, tell a registrar at once."),
        " They can freeze the account so that nobody spends from it.",
      ),
      h(
        "li",
        h("b", "Take a new phone to the office,"),
        " and choose “I have lost my phone or my key”. Two registrars who know you give the account to that phone's key.",
      ),
    ),
  );
}
