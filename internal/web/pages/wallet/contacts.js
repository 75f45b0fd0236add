import { h, live } from "/lib/dom.js";
import { icon } from "/lib/icons.js";
import { t } from "/lib/language.js";
import { facts, field, form, heading } from "/lib/parts.js";
import { link, replace } from "/lib/router.js";

export function contactList({ people }) {
  const row = ([address, name]) =>
    h(
      "li",
      h(
        "a.row",
        { href: link("contact", { address }) },
        h("span.disc", icon("person")),
        h("span.what", h("b", h("bdi", name)), h("small.code", address)),
        icon("next"),
      ),
    );
  const contacts = people.contacts.all.sort(([, a], [, b]) => a.localeCompare(b));
  return h(
    "section.stack",
    h("h2", t`Contacts`),
    contacts.length
      ? h("ul.card.rows", contacts.map(row))
      : h("p.aside", t`Choose a payment in your history to keep that person here.`),
  );
}

/** No name is taken from the link, or any site could have a stranger's address saved under a friend's. */
export function contact({ network, people }, { address }, signal) {
  people.wonder(network.locate(address).region, address);
  const saved = people.contacts.of(address);
  const save = (name) => people.contacts.give(address, name).then(() => replace("new-payment"));
  function keep({ name }) {
    const chosen = name.trim() || people.known.of(address);
    if (!chosen) throw new Error(t`Give the contact a name.`);
    return save(chosen);
  }
  const particulars = () => facts([t`Name`, people.known.of(address)], [t`Address`, address]);
  return [
    heading(h("bdi", saved ?? t`Contact`)),
    live(h("section.card"), people, signal, particulars),
    h("a.button", { href: link("new-payment", { to: address }) }, t`Pay`),
    h(
      "section.card",
      form(
        keep,
        field(t`Your name for them`, { name: "name", value: saved, maxlength: 40 }, t`Only this device keeps it.`),
        h("button.quiet", t`Save as a contact`),
      ),
    ),
    saved && form(() => save(undefined), h("button.quiet", t`Remove from contacts`)),
  ];
}
