// @ts-check
// What an account's screens fall back on with no network.

const linesKept = 50;

/** @typedef {import("/lib/period.js").Line} Line */

/** Saves an account's newest lines, and how far its region's clock is from the device's, whenever a feed brings any. */
export class Recent {
  /** They may be out of date, or of a history that a restore has since replaced. @type {Line[]} */
  lines = [];
  skew = 0;
  /** Settles once those two have been read. No payment waits for that. @type {Promise<void>} */
  loaded;

  /** @param {any} shelf @param {any} account */
  constructor(shelf, account) {
    const name = `recent/${account.address}`;
    this.loaded = shelf.get(name).then((/** @type {object} */ saved) => void Object.assign(this, saved), console.warn);
    account.addEventListener("lines", () => {
      const lines = account.lines.slice(-linesKept);
      const { clock } = account.region;
      if (!clock.reliable || !lines.length) return;
      this.lines = lines;
      this.skew = clock.now() - Date.now();
      shelf.put(name, { lines, skew: this.skew }).catch(console.warn);
    });
  }
}
