import { consentBox } from "/lib/consent.js";
import { startAgain } from "/lib/device.js";
import { h, show } from "/lib/dom.js";
import { t } from "/lib/language.js";
import { form, heading, note, pinField, verdict } from "/lib/parts.js";

export function setPin({ pin }) {
  const card = h("section.card", { role: "status" });
  async function change({ pin: old, fresh, again }) {
    if (fresh !== again) throw new Error(t`The two new PINs differ.`);
    await pin.change(old, fresh);
    show(card, h("div.stack", verdict("good", t`PIN set`), h("a.button.quiet", { href: "#" }, t`Close`)));
  }
  show(
    card,
    form(
      change,
      h("p", t`This device asks for it before every payment, and before any change to your devices.`),
      pin.isSet && pinField(t`Present PIN`),
      pinField(t`New PIN`, "fresh"),
      pinField(t`The same again`, "again"),
      h("button", t`Set the PIN`),
    ),
  );
  return [
    heading(pin.isSet ? t`Change the PIN` : t`Set a PIN`, "#devices"),
    card,
    pin.isSet && h("a", { href: "#forgot-pin" }, t`I have forgotten the PIN, or this device is locked`),
  ];
}

/** The PIN goes only together with the key, so this is no way round it. */
export function forgotPin({ network, key }, _, signal) {
  function giveUpKey({ consent }) {
    if (!consent) throw new Error(t`Tick the box first.`);
    return startAgain(network, "wallet", key);
  }
  return [
    heading(t`A forgotten PIN`, "#pin"),
    h("p", t`Nobody can tell you the PIN. This device must throw its key away, and be given the account afresh.`),
    note(
      "wait",
      t`Another of your devices can do that at once. If you have none, it takes two registrars. The money stays in the account.`,
    ),
    h(
      "section.card",
      form(
        giveUpKey,
        consentBox(t`I understand that this device will lose the account`, signal),
        h("button", t`Set this device up again`),
      ),
    ),
  ];
}
