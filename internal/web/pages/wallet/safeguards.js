// @ts-check
// A restore forgets the newest removals and freezes, whoever ordered them. So a wallet remembers those that it has seen
// in its account. It removes such a key again, as removals.js does for its own orders. Only a registrar can freeze, so of
// a freeze it can only warn.

import { isFrozen } from "/lib/account.js";
import { h, live } from "/lib/dom.js";
import { fingerprint } from "/lib/keys.js";
import { form, note } from "/lib/parts.js";
import { poll } from "/lib/wait.js";
import { inEnglish, t } from "/lib/words.js";
import { giveAgain, hasRemoved } from "/wallet/removals.js";

const lookEvery = 2000;

/**
 * @typedef {object} Seen
 * @property {string} history
 * @property {number} seq
 * @property {string[]} keys those that the account last had
 * @property {string[]} removed
 * @property {string} [frozenIn] the history in which it was frozen, until it is seen to be thawed there
 */

/** @typedef {{ seq: number, kind: string, memo: string, history?: string }} Line */

export class Safeguards extends EventTarget {
  /** @type {Seen | undefined} */
  #seen;
  /** @type {{ summary?: unknown, newest?: unknown }} */
  #noted = {};
  #wallet;

  /** It works for as long as the page is open, and asks the region nothing unless a key has come back. @param {any} wallet */
  constructor(wallet) {
    super();
    this.#wallet = wallet;
    wallet.home.addEventListener("change", () => this.#note().catch(console.warn));
    poll(undefined, lookEvery, () => this.#removeAgain());
  }

  /** @param {AbortSignal} signal */
  warning(signal) {
    const dismiss = () => this.#update((seen) => ({ ...seen, frozenIn: undefined }));
    const words =
      t("This account was frozen, and is open again since the island's ledger was restored or restarted. Unless a registrar has thawed it, ask one to freeze it at once.");
    return live(h("div.stack", { role: "status" }), this, signal, () => {
      const { frozenIn, history } = this.#seen ?? {};
      return frozenIn !== undefined && frozenIn !== history && [note("bad", words), form(dismiss, h("button.quiet", t("It is meant to be open")))];
    });
  }

  async #note() {
    const { summary, lines } = this.#wallet.home;
    // A line may be the last that is heard of a region, and is what a backup is likeliest to lack.
    /** @type {Line[]} */
    const notes = lines.filter((/** @type {Line} */ { kind }) => ["key_revoked", "frozen", "thawed"].includes(kind));
    const newest = notes.at(-1);
    if (!summary || (summary === this.#noted.summary && newest === this.#noted.newest)) return;
    this.#noted = { summary, newest };
    const [history, keys] = [summary.history ?? "", keysOf(summary)];
    const told = notes.flatMap(({ kind, memo }) => (kind === "key_revoked" ? [memo] : []));
    const later = notes.findLast((line) => line.kind !== "key_revoked" && line.seq > summary.seq && (line.history ?? "") === history);
    const isFrozenNow = later ? later.kind === "frozen" : isFrozen(summary);
    await this.#update((seen) => {
      const isSameHistory = seen.history === history;
      const removed = [...new Set([...seen.removed, ...told])];
      if (isSameHistory && seen.seq > summary.seq) return { ...seen, removed }; // Another tab has seen more.
      const gone = isSameHistory ? seen.keys.filter((key) => !keys.includes(key)) : [];
      const stillFrozenIn = seen.frozenIn === history ? undefined : seen.frozenIn;
      const frozenIn = isFrozenNow ? history : stillFrozenIn;
      return { history, seq: summary.seq, keys, removed: [...new Set([...removed, ...gone])], frozenIn };
    });
  }

  /** @param {(seen: Seen) => Seen} change */
  async #update(change) {
    const { network, home, key } = this.#wallet;
    const nothing = /** @type {Seen} */ ({ history: "", seq: 0, keys: [], removed: [] });
    this.#seen = await network.shelf.update(`safeguards/${home.address}/${key.id}`, (seen = nothing) => change(seen));
    this.dispatchEvent(new Event("change"));
  }

  async #removeAgain() {
    const wallet = this.#wallet;
    const { home } = wallet;
    const revived = () => keysOf(home.summary).filter((key) => this.#seen?.removed.includes(key) && !hasRemoved(wallet, key));
    if (!this.#seen || !revived().length || !home.spends || home.removed) return;
    await home.refresh();
    await home.region.learning;
    if (home.summary.history?.startsWith("f")) return; // The fence lets nothing through before the trustees' amendment.
    for (const key of revived()) {
      const about = { done: inEnglish("Device removed"), lasting: true, removes: key, facts: [[inEnglish("Check code"), fingerprint(key)]] };
      await giveAgain(wallet, about, home.region.generation ?? 0, new AbortController().signal);
    }
  }
}

/** @param {{ keys: { key: string }[] }} summary */
const keysOf = ({ keys }) => keys.map(({ key }) => key);
