import { t } from "/lib/language.js";
import { capital } from "/lib/words.js";
import { Names } from "/wallet/names.js";

const mostKnown = 500;

/** Who is behind an address: what the member calls them, or else what the ledger does. */
export class People extends EventTarget {
  /** The names that the member has chosen. */
  contacts;
  /** Those that a region has given. An address never changes its name, and a region tells only so many a day. */
  known;
  #key;
  #asked = new Set();

  static async open(shelf, { key, address }) {
    const people = new People();
    people.#key = key;
    people.contacts = await Names.open(shelf, `contacts/${address}`);
    people.known = await Names.open(shelf, `known/${address}`, mostKnown);
    for (const names of [people.contacts, people.known])
      names.addEventListener("change", () => people.dispatchEvent(new Event("change")));
    return people;
  }

  nameOf(address) {
    return this.contacts.of(address) ?? this.known.of(address);
  }

  /** Has a region check an address, and returns the payee with any name that it has ever given. */
  async lookUp(region, address) {
    const payee = await region.ask(`/v1/payees/${address.trim()}`, { key: this.#key });
    const name = payee.visitor ? t`A visitor from ${capital(payee.visitor)}` : payee.name;
    if (name && !this.known.of(payee.address)) this.known.give(payee.address, name).catch(console.warn);
    return { ...payee, name: name ?? this.known.of(payee.address) };
  }

  /** For a payee in the history whom another device paid. It asks once in a visit, and a "change" follows. */
  wonder(region, address) {
    if (this.nameOf(address) || this.#asked.has(address)) return;
    this.#asked.add(address);
    this.lookUp(region, address).catch(console.debug);
  }
}
