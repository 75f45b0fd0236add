// @ts-check

import { h } from "/lib/dom.js";
import { field, form, heading } from "/lib/parts.js";
import { link, replace } from "/lib/router.js";

/** @param {any} wallet */
export function contacts({ names }) {
  /** @param {[string, string]} contact */
  const row = ([address, name]) =>
    h(
      "li.row",
      h("a.what", { href: link("new-payment", { to: address }), "aria-label": `Pay ${name}` }, h("b", h("bdi", name)), h("small.code", address)),
      h("a", { href: link("contact", { address }), "aria-label": `Edit ${name}` }, "Edit"),
    );
  return [
    heading("Contacts"),
    names.contacts.length ? h("ul.card.rows", names.contacts.map(row)) : h("p", "None yet. Add one here, or from a payment in your history."),
    h("a.button.quiet", { href: "#contact" }, "Add a contact"),
    h("p.aside", "Choose one to pay it. Contacts are kept on this device only."),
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
    if (!fields.name.trim()) throw new Error("Give the contact a name.");
    await pin.check(fields.pin);
    const checked = known ? address : (await home.region.ask(`/v1/payees/${encodeURIComponent(fields.address.trim())}`, { key })).address;
    if (!known && names.contact(checked)) throw new Error(`That address is already saved as ${names.contact(checked)}. Edit that contact to rename it.`);
    await names.write("contacts", [checked, fields.name]);
    replace("contacts");
  }
  const remove = () => names.write("contacts", [address, ""]).then(() => replace("contacts"));
  return [
    heading(known ? "Contact" : "New contact", "#contacts"),
    h(
      "section.card",
      form(
        save,
        field("Address", { name: "address", class: "code", value: address, required: true, readonly: Boolean(known), autocapitalize: "none", spellcheck: "false" }),
        field("Name", { name: "name", value: names.of(address), required: true, maxlength: 60 }),
        pin.field(),
        h("button", "Save the contact"),
      ),
    ),
    known && form(remove, h("button.quiet", "Remove the contact")),
  ];
}
