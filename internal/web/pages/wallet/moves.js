// @ts-check
// A move is an export between a member's own accounts: a load, a top-up, or a purse going home. It has one id in both
// ledgers, by which the wallet tells whether two balances, read at different times, both hold it or both lack it.

import { cursor, largestPage } from "/lib/account.js";
import { lineAt } from "/lib/period.js";

// A purse goes unread for a trip, or a split. Even daily top-ups for three months are fewer than this.
const mostKept = 100;

/**
 * @typedef {object} Move
 * @property {string} id
 * @property {string} region the other end
 * @property {string} counterparty
 * @property {number} amount
 * @property {"received" | "pending" | "imported" | "refunded"} state all but the first are of a move that was sent
 * @property {string} [purpose] of its line, unless an earlier release saved it
 * @property {number} seq of its line
 * @property {number} time of its line
 * @property {boolean} [wasListed] whether a summary has given it as pending. If not, it may have ended long ago
 * @property {number} [settled] when its sender heard that it had arrived
 */

/** @typedef {{ seq: number, time: number, kind: string, amount: number, counterparty?: string, export: string, purpose?: string, history?: string, corrects?: { export: string, counterparty: string } }} Line */

/** The moves in one account's history, kept on the device. It reads on whenever the account has been read. */
export class Moves extends EventTarget {
  /** @type {Move[]} oldest first */
  all = [];
  /** Whether it is fetching lines that the account's balance already holds. */
  reading = false;
  #seq = 0;
  #history = "";
  #busy = false;
  #wallet;
  #account;

  /**
   * @param {any} wallet
   * @param {any} account
   */
  static async open(wallet, account) {
    const moves = new Moves(wallet, account);
    const kept = await wallet.network.shelf.get(`moves/${account.address}`);
    if (kept) [moves.all, moves.#seq, moves.#history] = [kept.all, kept.seq, kept.history];
    account.addEventListener("change", () => moves.#follow());
    return moves;
  }

  /**
   * @param {any} wallet
   * @param {any} account
   */
  constructor(wallet, account) {
    super();
    this.#wallet = wallet;
    this.#account = account;
  }

  /** Whether it has read as far as the account's summary goes. */
  get isLevel() {
    const { summary } = this.#account;
    return this.#history === (summary?.history ?? "") && this.#seq >= summary?.seq;
  }

  async #follow() {
    const { summary, lines, removed } = this.#account;
    if (removed || !(summary?.home || summary?.purses.length)) return;
    if (this.#history !== (summary.history ?? "")) [this.all, this.#seq, this.#history] = [[], 0, summary.history ?? ""];
    this.#take(lines);
    if (this.#busy) return;
    this.#busy = true;
    try {
      if (!this.isLevel) await this.#readUpTo(summary);
      await this.#askOutcomes(summary);
      await this.#askPurposes();
    } catch (problem) {
      console.debug(problem); // The next change tries again.
    }
    this.#busy = this.reading = false;
    this.dispatchEvent(new Event("change"));
    if (summary !== this.#account.summary) this.#follow();
  }

  /** @param {{ seq: number, history?: string }} summary */
  async #readUpTo({ seq, history = "" }) {
    this.reading = true;
    const limit = Math.min(seq - this.#seq, largestPage);
    const path = `/history?newest_first=true&limit=${limit}&${cursor("before", { seq: seq + 1, history })}`;
    const { lines } = await this.#account.ask(path);
    if (history !== this.#history) return;
    this.#seq = Math.max(this.#seq, seq - lines.length);
    this.#take([...lines.reverse(), ...this.#account.lines]);
  }

  /** @param {Line[]} lines oldest first */
  #take(lines) {
    const before = this.#seq;
    for (const line of lines) {
      if (line.seq !== this.#seq + 1 || (line.history ?? "") !== this.#history) continue;
      this.#seq++;
      this.#note(line);
    }
    if (this.#seq !== before) this.#save();
  }

  /** @param {Line} line */
  #note({ kind, counterparty: booked = "", export: crossed, corrects, amount, seq, time, purpose }) {
    const { export: id, counterparty } = corrects ?? { export: crossed, counterparty: booked };
    const [region, number] = counterparty.split("-");
    const isOwn = purpose === "own" || this.#wallet.owns(counterparty);
    const move = { id, region, counterparty, amount: Math.abs(amount), seq, time, purpose };
    if (kind === "moved_in" || (kind === "imported" && isOwn)) this.all.push({ ...move, state: "received" });
    // A node of an earlier release gives no purpose. A payment to a treasury is then dropped when its outcome is asked for.
    if (kind === "exported" && (isOwn || (purpose ? purpose === "load" : number === "0"))) this.all.push({ ...move, state: "pending" });
    const returned = kind === "returned" && this.all.find((move) => move.id === id);
    if (returned) returned.state = "refunded";
    if (!corrects || !(isOwn || purpose === "load" || purpose === "homecoming")) return;
    // A correction credits what came here, or charges for what the other end has been credited with.
    const wasSent = Number(id.split("-")[0]) === this.#account.region.id;
    if (wasSent || amount > 0) this.all = [...this.all.filter((other) => other.id !== id), { ...move, state: wasSent ? "imported" : "received" }];
  }

  /** @param {{ seq: number, pending: { id: string }[] }} summary */
  async #askOutcomes({ seq, pending }) {
    const listed = new Set(pending.map(({ id }) => id));
    for (const move of this.all) move.wasListed ||= listed.has(move.id);
    // An old one may lie in a volume that is out of reach, and must not hold up the rest.
    for (const move of this.all.toReversed()) {
      if (move.state !== "pending" || move.seq > seq || listed.has(move.id)) continue;
      const { state, settled, payee } = await this.#account.ask(`/exports/${move.id}`);
      if (payee && !this.#wallet.owns(payee)) this.all = this.all.filter((other) => other !== move);
      else if (settled) Object.assign(move, { state, settled });
      this.#save();
    }
  }

  async #askPurposes() {
    for (const move of this.all.filter(({ state, purpose }) => state === "received" && !purpose).reverse()) {
      move.purpose = (await lineAt(this.#account, { seq: `${move.seq}`, history: this.#history })).purpose;
      if (!move.purpose) return;
      this.#save();
    }
  }

  #save() {
    this.all = this.all.slice(-mostKept);
    const kept = { all: this.all, seq: this.#seq, history: this.#history };
    this.#wallet.network.shelf.put(`moves/${this.#account.address}`, kept).catch(console.warn);
  }
}
