import { poll } from "/lib/wait.js";

const sum = (lines) => lines.reduce((total, line) => total + line.amount, 0);

/** Today's trade. All of it comes from the account's own history, which money in flight has not yet entered. */
export class Day extends EventTarget {
  /** False until every line since midnight is here. */
  whole = false;
  #date;
  #refunded = new Map(); // for each export: the line that it refunds, or 0

  constructor(account) {
    super();
    this.account = account;
    const { signal } = new AbortController();
    account.addEventListener("change", () => this.dispatchEvent(new Event("change")));
    account.watch(signal);
    poll(signal, 1000, async () => (account.region.setClock((await account.region.ask("/readyz")).time), true));
    poll(signal, 500, () => this.#complete());
  }

  get midnight() {
    return new Date(this.account.region.now()).setHours(0, 0, 0, 0);
  }

  // A clock can step back, so the day is all that follows its first line.
  get lines() {
    const { midnight, account } = this;
    const first = account.lines.findIndex((line) => line.time >= midnight);
    return first < 0 ? [] : account.lines.slice(first);
  }

  /** Payments received. What a treasury gives is not trade. */
  get sales() {
    return this.lines.filter(
      ({ kind, counterparty }) => ["received", "imported"].includes(kind) && counterparty.split("-")[1] !== "0",
    );
  }

  /** The seq of the sale that a line refunds, if it does. A refund that came back undoes itself. */
  refundOf(line) {
    return line.refunds ?? this.#refunded.get(line.export);
  }

  get totals() {
    const [taken, refunded] = [sum(this.sales), -sum(this.lines.filter((line) => this.refundOf(line)))];
    return { taken, refunded, net: taken - refunded };
  }

  /** How much has been given back of each sale, by its seq. */
  get refunds() {
    const given = new Map();
    for (const line of this.account.lines) {
      const seq = this.refundOf(line);
      if (seq) given.set(seq, (given.get(seq) ?? 0) - line.amount);
    }
    return given;
  }

  /** The lines that paid a sale. The memo is the payer's to write, so it counts only together with the amount. */
  paymentsOf({ memo, amount }) {
    return this.account.lines.filter(
      (line) => ["received", "imported"].includes(line.kind) && line.memo === memo && line.amount === amount,
    );
  }

  async #complete() {
    const { account } = this;
    if (account.contact !== "live") return;
    while (account.hasOlder && account.lines[0].time >= this.midnight) await account.loadOlder(1000);
    const unasked = this.lines.filter(
      (line) => ["exported", "returned"].includes(line.kind) && !this.#refunded.has(line.export),
    );
    for (const line of unasked)
      this.#refunded.set(line.export, (await account.ask(`/exports/${line.export}`)).refunds ?? 0);
    if (unasked.length || this.#date !== this.midnight) {
      [this.whole, this.#date] = [true, this.midnight];
      this.dispatchEvent(new Event("change"));
    }
  }
}
