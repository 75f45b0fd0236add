import { largestPage } from "/lib/account.js";
import { poll } from "/lib/wait.js";
import { cameIn, isCharge, isSale, needsAsking, partyOf, referenceIn, saleRefundedBy } from "/till/trade.js";

const sum = (lines) => lines.reduce((total, line) => total + line.amount, 0);
const saleOf = (memo) => referenceIn(memo) ?? memo;
const mayBeRefund = (line) => line.refunds || needsAsking(line);

/**
 * Today's trade. All of it comes from the account's own history, which money in flight has not yet entered. A flood can
 * bring a million lines, so nothing that is drawn looks at a line twice.
 */
export class Day extends EventTarget {
  /** False until every line since midnight is here, apart from those that the account `isBehind` with. */
  whole = false;
  #date;
  /** For each line that has been asked about: the seq of the sale that it refunds, or 0. */
  #refunded = new Map();
  /** The payments that came in for each sale, and the lines that may be refunds, whether or not a gap precedes them. */
  #bySale = new Map();
  #goneOut = [];
  /** Those of them that some sale's standing has waited for. */
  #doubts = new Set();
  /** For each amount, the newest payment of it that names no sale. */
  #unreferenced = new Map();
  /** What has been added up of the account's `lines`: those before `next`, of which today's begin at `first`. */
  #tally;
  /** The credits that the trustees have made by corrections. */
  #corrections = [];
  #charges = [];
  /** The place at which the sale on the screen began. */
  #saleBegan;
  /** The question that a refunded sale waits for: { began, kept, feed }, and once the region has answered, `seq` and `time`. */
  #check;

  constructor(account, items) {
    super();
    this.account = account;
    this.items = items;
    const { signal } = new AbortController();
    account.keepsAll = true;
    account.addEventListener("lines", ({ detail }) => this.#index(detail));
    account.addEventListener("change", () => this.dispatchEvent(new Event("change")));
    account.addEventListener("reset", () => this.#forget());
    account.watch(signal);
    poll(signal, 500, () => this.#complete());
    poll(signal, 250, () => this.#makeCheck());
  }

  /** The time is the region's. Only the time zone is the device's. */
  get midnight() {
    return new Date(this.account.region.clock.now()).setHours(0, 0, 0, 0);
  }

  get lines() {
    return this.account.lines.slice(this.#addUp().first ?? Infinity);
  }

  get sales() {
    return this.#addUp().sales;
  }

  isSale(line) {
    return isSale(line, this.account.address);
  }

  /** Today's refunds of earlier days' sales. */
  get lateRefunds() {
    const { lines, first, goneOut } = this.#addUp();
    return goneOut.filter((line) => this.refundOf(line) && this.refundOf(line) < lines[first].seq);
  }

  /** The seq of the sale that a line refunds, if it does. A refund that came back undoes itself. */
  refundOf(line) {
    return needsAsking(line) ? this.#refunded.get(line) : line.refunds;
  }

  get totals() {
    const { taken, charges, goneOut } = this.#addUp();
    const charged = -sum(charges.filter((line) => !this.refundOf(line)));
    const refunded = -sum(goneOut.filter((line) => this.refundOf(line)));
    return { taken, refunded, charged, net: taken - refunded };
  }

  /** How much has been given back of each sale, by its seq. */
  get refunds() {
    const given = new Map();
    for (const line of this.#goneOut) {
      const seq = this.refundOf(line);
      if (seq) given.set(seq, (given.get(seq) ?? 0) - line.amount);
    }
    return given;
  }

  paymentsOf(memo, amount) {
    return (this.#bySale.get(saleOf(memo)) ?? []).filter((line) => line.amount === amount);
  }

  /** A payment of this amount that has come since a place, names no sale, and has not been refunded. @param {number} amount @param {{ after: number }} place */
  strayPayment(amount, { after }) {
    const line = this.#unreferenced.get(amount);
    return line?.seq > after && !this.refunds.get(line.seq) ? line : undefined;
  }

  /** The first of a sale's payments of which most has been kept. @param {import("/lib/period.js").Line[]} payments */
  leastRefunded(payments) {
    const { refunds } = this;
    return payments.reduce((best, line) => ((refunds.get(line.seq) ?? 0) < (refunds.get(best.seq) ?? 0) ? line : best));
  }

  /**
   * The lines that paid a sale which `began` at a place, and how much of them has been `kept`: undefined while an unread
   * line could change whether it is paid. The memo is the payer's to write, so it counts only together with the amount.
   * If less than the amount is kept, another payment could change that at any moment, so `asOf` says when it was so.
   */
  standingOf({ memo, amount, began }) {
    const payments = this.paymentsOf(memo, amount);
    if (!payments.length) return { payments, kept: 0 };
    payments.sort((a, b) => a.seq - b.seq);
    const doubts = this.#mayRefund(payments);
    for (const line of doubts) this.#doubts.add(line);
    if (doubts.length || this.account.mayLackAfter(payments[0].seq)) return { payments };
    const { refunds } = this;
    const kept = payments.reduce((kept, line) => kept + line.amount - (refunds.get(line.seq) ?? 0), 0);
    if (kept >= amount) return { payments, kept };
    // What was refunded may have been only one of two payments.
    const mayLackPayment = this.lacksFrom(began) || this.account.isBehind || this.account.contact !== "live";
    const asOf = !mayLackPayment && this.#confirmedAt(began, kept);
    return asOf ? { payments, kept, asOf } : { payments };
  }

  /**
   * A live feed may be seconds behind, but a read sees all that was acknowledged before it. This returns the time of one
   * that was made for this screen and this sum while the feed has been open, once all its lines have come.
   */
  #confirmedAt(began, kept) {
    const { feed, lines } = this.account;
    if (!feed) return undefined;
    const asked = this.#check;
    if (asked?.began !== began || asked.kept !== kept || asked.feed !== feed) this.#check = { began, kept, feed };
    return this.#check.seq <= lines.at(-1)?.seq ? this.#check.time : undefined;
  }

  async #makeCheck() {
    const { account } = this;
    const check = this.#check;
    if (!check || check.time || check.feed !== account.feed) return;
    const time = account.region.clock.now();
    const { seq } = await account.ask("");
    Object.assign(check, { seq, time });
    this.dispatchEvent(new Event("change"));
  }

  /**
   * Where the history has got to, or somewhere earlier: every line to come follows the seq `after`, or is dated from `at`.
   * It takes both, since a restore uses numbers again and the region's time can step back.
   */
  get place() {
    const { lines, summary, region } = this.account;
    return { after: lines.at(-1)?.seq ?? summary?.seq, at: region.clock.now() ?? summary?.seen, history: summary?.history };
  }

  /** Has the history read back to a place, even beyond midnight, until the signal aborts. */
  reachBackTo(place, signal) {
    this.#saleBegan = place;
    signal.addEventListener("abort", () => (this.#saleBegan = undefined));
  }

  /** Whether lines that came after a place have yet to be read. */
  lacksFrom({ after, at }) {
    return this.#lacksSince(at) || this.account.lines[0]?.seq > after + 1;
  }

  /** The time of a place may lag, so it counts only where a restore has made the numbers useless. */
  mayBeCorrected(amount, { after, at, history }) {
    const isRestored = (this.account.summary.history ?? "") !== history;
    const follows = (line) => line.seq > after || (isRestored && line.time >= at);
    return this.#corrections.some((line) => line.amount === amount && follows(line));
  }

  /** Whether a correction has since charged the stall a sum that may be some of a payment. */
  mayBeTakenBack({ seq, amount }) {
    return this.#charges.some((line) => line.seq > seq && -line.amount <= amount);
  }

  #lacksSince(time) {
    return this.account.hasOlder && this.account.lines[0].time >= time;
  }

  #index(lines) {
    this.items.recall(lines).then((found) => found && this.dispatchEvent(new Event("change")), console.warn);
    for (const line of lines) {
      if (mayBeRefund(line)) this.#goneOut.push(line);
      if (line.kind === "corrected" && line.amount > 0) this.#corrections.push(line);
      if (isCharge(line)) this.#charges.push(line);
      if (!cameIn(line, this.account.address)) continue;
      if (!referenceIn(line.memo) && !(this.#unreferenced.get(line.amount)?.seq > line.seq)) this.#unreferenced.set(line.amount, line);
      if (!line.memo) continue;
      const others = this.#bySale.get(saleOf(line.memo));
      if (others) others.push(line);
      else this.#bySale.set(saleOf(line.memo), [line]);
    }
  }

  // The region's time can jump either way, so the day is all that follows the first line that bears its date.
  #addUp() {
    const { midnight } = this;
    const { lines } = this.account;
    if (this.#tally?.midnight !== midnight || this.#tally.lines !== lines)
      this.#tally = { midnight, lines, next: 0, taken: 0, charges: [], sales: [], goneOut: [] };
    const tally = this.#tally;
    const nextMidnight = new Date(midnight).setHours(24);
    for (; tally.next < lines.length; tally.next++) {
      const line = lines[tally.next];
      if (line.time >= midnight && line.time < nextMidnight) tally.first ??= tally.next;
      if (tally.first === undefined) continue;
      if (mayBeRefund(line)) tally.goneOut.push(line);
      if (isCharge(line)) tally.charges.push(line);
      if (!this.isSale(line)) continue;
      tally.sales.push(line);
      tally.taken += line.amount;
    }
    return tally;
  }

  #forget() {
    this.whole = false;
    this.#date = undefined;
    this.#refunded.clear();
    this.#bySale.clear();
    this.#unreferenced.clear();
    this.#goneOut = [];
    this.#corrections = [];
    this.#charges = [];
    this.#doubts.clear();
  }

  #unasked(lines) {
    return lines.filter((line) => needsAsking(line) && !this.#refunded.has(line));
  }

  #mayRefund(payments) {
    return this.#unasked(this.#goneOut).filter((line) =>
      payments.some((payment) => payment.seq < line.seq && partyOf(payment) === partyOf(line)),
    );
  }

  async #complete() {
    const { account } = this;
    if (account.contact !== "live") return;
    const lacksSale = () => this.#saleBegan && this.lacksFrom(this.#saleBegan);
    while (this.#lacksSince(this.midnight) || lacksSale()) await account.loadOlder(largestPage);
    const unasked = new Set(this.#unasked([...this.#addUp().goneOut, ...this.#doubts]));
    for (const line of unasked) this.#refunded.set(line, await saleRefundedBy(account, line));
    if (unasked.size || this.#date !== this.midnight) {
      this.whole = true;
      this.#date = this.midnight;
      this.dispatchEvent(new Event("change"));
    }
  }
}
