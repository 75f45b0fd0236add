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
    account.addEventListener("reset", () => this.#forget());
    account.watch(signal);
    poll(signal, 500, () => this.#complete());
  }

  /** The time is the region's. Only the time zone is the device's. */
  get midnight() {
    return new Date(this.account.region.clock.now()).setHours(0, 0, 0, 0);
  }

  // The region's time can jump either way, so the day is all that follows the first line that bears its date.
  get lines() {
    const { midnight, account } = this;
    const nextMidnight = new Date(midnight).setHours(24);
    const first = account.lines.findIndex(({ time }) => time >= midnight && time < nextMidnight);
    return first < 0 ? [] : account.lines.slice(first);
  }

  /** Payments received. What a treasury gives is not trade. */
  get sales() {
    return this.lines.filter((line) => this.#cameIn(line) && line.counterparty.split("-")[1] !== "0");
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

  /**
   * The lines that paid a sale, and how much of them has been `kept`: undefined while a line that may be a refund is
   * being looked up. The memo is the payer's to write, so it counts only together with the amount.
   */
  standingOf({ memo, amount }) {
    const payments = this.account.lines.filter(
      (line) => this.#cameIn(line) && line.memo === memo && line.amount === amount,
    );
    if (!payments.length) return { payments, kept: 0 };
    if (this.#mayRefund(payments).length) return { payments };
    const { refunds } = this;
    return { payments, kept: payments.reduce((kept, line) => kept + line.amount - (refunds.get(line.seq) ?? 0), 0) };
  }

  #forget() {
    this.whole = false;
    this.#date = undefined;
    this.#refunded.clear();
  }

  #cameIn({ kind, counterparty }) {
    return ["received", "imported"].includes(kind) && counterparty !== this.account.address;
  }

  /** A line does not say whether its export is a refund. These are the ones that have yet to be looked up. */
  #unasked(lines) {
    return lines.filter((line) => ["exported", "returned"].includes(line.kind) && !this.#refunded.has(line.export));
  }

  #mayRefund(payments) {
    return this.#unasked(this.account.lines).filter((line) =>
      payments.some(({ seq, counterparty }) => seq < line.seq && counterparty === line.counterparty),
    );
  }

  async #complete() {
    const { account } = this;
    if (account.contact !== "live") return;
    while (account.hasOlder && account.lines[0].time >= this.midnight) await account.loadOlder(1000);
    const imports = account.lines.filter(({ kind }) => kind === "imported");
    const unasked = new Set([...this.#unasked(this.lines), ...this.#mayRefund(imports)].map((line) => line.export));
    for (const id of unasked) this.#refunded.set(id, (await account.ask(`/exports/${id}`)).refunds ?? 0);
    if (unasked.size || this.#date !== this.midnight) {
      this.whole = true;
      this.#date = this.midnight;
      this.dispatchEvent(new Event("change"));
    }
  }
}
