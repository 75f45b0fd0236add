// @ts-check

import { bareMemo } from "/lib/short-code.js";
import { referenceIn } from "/till/trade.js";

/** @typedef {import("/lib/period.js").Line} Line */

/** What this device's sales were for. A payment by short code does not say. */
export class Items {
  #shelf;
  #address;
  /** @type {Map<string, string>} */
  #known = new Map();

  /** @param {any} shelf @param {string} address */
  constructor(shelf, address) {
    this.#shelf = shelf;
    this.#address = address;
  }

  /** @param {{ memo?: string, amount: number }} payment */
  #nameOf({ memo, amount }) {
    return `item/${this.#address}/${memo}/${amount}`;
  }

  /** @param {string} sale @param {number} amount @param {string} item */
  keep(sale, amount, item) {
    if (item) this.#shelf.put(this.#nameOf({ memo: bareMemo(sale), amount }), item).catch(console.warn);
  }

  /** Reads what `memoOf` needs for these lines, and returns whether there was any. @param {Line[]} lines */
  async recall(lines) {
    const names = lines.filter(({ memo }) => memo && memo === referenceIn(memo)).map((line) => this.#nameOf(line));
    const items = await Promise.all(names.map((name) => this.#shelf.get(name)));
    for (const [i, item] of items.entries()) if (item) this.#known.set(names[i], item);
    return items.some(Boolean);
  }

  /** A line's memo, as it would be had the buyer scanned. @param {Line} line */
  memoOf(line) {
    const item = this.#known.get(this.#nameOf(line));
    return item ? `${item} ${line.memo}` : line.memo;
  }
}
