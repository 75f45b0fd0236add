// @ts-check
// What this device calls addresses and keys. None of it leaves the device, and none of it decides who is paid.

import { fingerprint } from "/lib/keys.js";
import { dotted } from "/lib/words.js";

// Enough for years of one member's shops.
const mostLearnt = 1000;

/** @typedef {"learnt" | "contacts" | "devices"} Book Names that the region gave, and those that the member chose. */
/** @typedef {Record<Book, Map<string, string>>} Books */

/** @returns {Books} */
const emptyBooks = () => ({ learnt: new Map(), contacts: new Map(), devices: new Map() });

export class Names extends EventTarget {
  #books = emptyBooks();
  #shelf;
  #name;

  /** @param {any} shelf @param {string} address */
  constructor(shelf, address) {
    super();
    this.#shelf = shelf;
    this.#name = `names/${address}`;
  }

  /** @param {any} shelf @param {string} address */
  static async open(shelf, address) {
    const names = new Names(shelf, address);
    names.#books = (await shelf.get(names.#name)) ?? emptyBooks();
    return names;
  }

  /** @param {string} [address] */
  of(address = "") {
    return this.contact(address) ?? this.learnt(address);
  }

  /** @param {string} address */
  learnt(address) {
    return this.#books.learnt.get(address);
  }

  /** @param {string} address */
  contact(address) {
    return this.#books.contacts.get(address);
  }

  /** As [address, name], by name. */
  get contacts() {
    return [...this.#books.contacts].sort(([, a], [, b]) => a.localeCompare(b));
  }

  /** @param {string} key */
  device(key) {
    return this.#books.devices.get(key);
  }

  /** @param {string} key */
  describeDevice(key) {
    return dotted(this.device(key), fingerprint(key));
  }

  /** Gives each subject its name. A blank one takes it out. @param {Book} book @param {...[string, string]} entries */
  async write(book, ...entries) {
    this.#books = await this.#shelf.update(this.#name, (books = emptyBooks()) => {
      for (const [subject, name] of entries) {
        books[book].delete(subject);
        if (name.trim()) books[book].set(subject, name.trim());
      }
      return { ...books, learnt: new Map([...books.learnt].slice(-mostLearnt)) };
    });
    this.dispatchEvent(new Event("change"));
  }

  /** No line names a payee, so the names are kept that the region gave before each payment. @param {any} outbox */
  async learnFrom(outbox) {
    /** @type {[string, string][]} */
    const fresh = [];
    for (const { about } of outbox.entries) {
      const { To: name, Address: address } = Object.fromEntries(about.facts ?? []);
      if (about.payee && name && address && !this.learnt(address)) fresh.push([address, name]);
    }
    if (fresh.length) await this.write("learnt", ...fresh);
  }
}
