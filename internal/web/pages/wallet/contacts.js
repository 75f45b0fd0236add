// @ts-check

import { h } from "/lib/dom.js";
import { field, form, heading } from "/lib/parts.js";
import { link, replace } from "/lib/router.js";
import { t } from "/lib/words.js";

/** @param {any} wallet */
export function contacts({ names }) {
  /** @param {[string, string]} contact */
  const row = ([address, name]) =>
    h(
      "li.row",
      h("a.what", { href: link("new-payment", { to: address }), "aria-label": t("Pay {name}", { name }) }, h("b", h("bdi", name)), h("small.code", address)),
      h("a", { href: link("contact", { address }), "aria-label": t("Edit {name}", { name }) }, t("Edit")),
    );
  return [
    heading(t("Contacts")),
    names.contacts.length ? h("ul.card.rows", names.contacts.map(row)) : h("p", t("None yet. Add one here, or from a payment in your history.")),
    h("a.button.quiet", { href: "#contact" }, t("Add a contact")),
    h("p.aside", t("Choose one to pay it. Contacts are kept on this device only.")),
  ];
}

/**
 * A link gives no name, or any site could plant "Mother" on an address of its own. So could whoever picks up the phone, but for the PIN.
 *
 * @param {any} wallet
 * @param {{ address?: string }} query
 */
export function contact({ names, home, key, pin }, { address = "" }) {
  const known = names.contact(address);
  /** @param {Record<string, string>} fields */
  async function save(fields) {
    if (!fields.name.trim()) throw new Error(t("Give the contact a name."));
    await pin.check(fields.pin);
    const checked = known ? address : (await home.region.ask(`/v1/payees/${encodeURIComponent(fields.address.trim())}`, { key })).address;
    if (!known && names.contact(checked)) throw new Error(t("That address is already saved as {name}. Edit that contact to rename it.", { name: names.contact(checked) }));
    await names.write("contacts", [checked, fields.name]);
    replace("contacts");
  }
  const remove = () => names.write("contacts", [address, ""]).then(() => replace("contacts"));
  return [
    heading(known ? t("Contact") : t("New contact"), "#contacts"),
    h(
      "section.card",
      form(
        save,
        field(t("Address"), { name: "address", class: "code", value: address, required: true, readonly: Boolean(known), autocapitalize: "none", spellcheck: "false" }),
        field(t("Name"), { name: "name", value: names.of(address), required: true, maxlength: 60 }),
        pin.field(),
        h("button", t("Save the contact")),
      ),
    ),
    known && form(remove, h("button.quiet", t("Remove the contact"))),
  ];
}
