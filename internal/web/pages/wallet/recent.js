// @ts-check
// What an account's screens fall back on with no network.

import { cursor } from "/lib/account.js";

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
    const save = () => shelf.put(name, { lines: this.lines, skew: this.skew }).catch(console.warn);
    let isFilling = false;
    account.addEventListener("lines", async () => {
      await this.loaded;
      const { clock } = account.region;
      if (!clock.reliable || !account.lines.length) return;
      this.lines = joined(this.lines, account.lines.slice(-linesKept));
      this.skew = clock.now() - Date.now();
      save();
      // A feed begins with fewer lines than are kept, so the rest are read once.
      const [{ seq, history }] = this.lines;
      if (isFilling || seq === 1 || this.lines.length === linesKept) return;
      isFilling = true;
      const page = await account.ask(`/history?newest_first=true&limit=${linesKept}&${cursor("before", { seq: seq + 1, history })}`).catch(console.debug);
      isFilling = false;
      this.lines = joined(page?.lines.reverse() ?? [], this.lines);
      save();
    });
  }
}

/** Puts older lines before newer ones, if they share a line and so are of one history. @param {Line[]} older @param {Line[]} newer */
function joined(older, newer) {
  const [{ seq, history, time, balance }] = newer;
  const shared = older.findIndex((line) => line.seq === seq && line.history === history && line.time === time && line.balance === balance);
  return [...older.slice(0, Math.max(shared, 0)), ...newer].slice(-linesKept);
}
