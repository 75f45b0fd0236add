/**
 * What tells a line from one that takes its number after a restore or a rollback. Closings keep digests of it, so it must not change.
 *
 * @param {import("/lib/period.js").Line} line
 */
export const identityOf = (line) => [line.seq, line.time, line.amount, line.balance, line.order, line.memo].join();

/**
 * The part of an account's history that a page holds. Lines mostly come in order. During a flood the node leaves imports
 * out of the feed, so that a sale need not wait behind them, and they are read apart.
 */
export class Lines {
  /** Those with no gap between them, oldest first. */
  run = [];
  /** The newest that has come, which may lie beyond a gap. */
  newest;
  /** The seq of the last line that a feed has either sent or skipped. */
  heard = 0;
  /** The seq that the run goes up to, once the feed has said where it begins. */
  #end;
  /** The lines beyond a gap, by seq. */
  #ahead = new Map();
  /** The gaps that may hold more than imports, as { after, last }. */
  #missed = [];

  get hasOlder() {
    return this.run[0]?.seq > 1;
  }

  /** The seq after which a new feed should begin. It repeats the last line, by which the page sees that it still stands. */
  get resumeAfter() {
    return this.heard > 1 && this.newest?.seq === this.heard ? this.heard - 1 : this.heard;
  }

  /** Whether a line after that seq, other than an import, may lie in a gap. */
  mayLackAfter(seq) {
    return this.#missed.some(({ last }) => last > seq);
  }

  /** The gap to read next, if there is one. Those that may hold a sale come first. */
  get gap() {
    return this.#missed[0] ?? (this.#end < this.heard ? { after: this.#end, last: this.heard } : undefined);
  }

  /** Takes a line from a feed, and returns whether it is new. Another feed may be ahead, but to leave a line out is an error. */
  push(line) {
    if (this.#end === undefined) this.#end = this.heard = line.seq - 1;
    if (line.seq > this.heard + 1) throw new Error(`The feed sent line ${line.seq} after ${this.heard}.`);
    this.heard = Math.max(this.heard, line.seq);
    return this.fill([line]).length > 0;
  }

  /** Notes that a feed will not send the lines after < seq <= last. */
  skip({ after, last, only_imports: onlyImports }) {
    this.#end ??= after;
    if (last <= this.heard) return;
    if (!onlyImports) this.#missed.push({ after: Math.max(after, this.heard), last });
    this.heard = last;
  }

  /** Takes the first lines of a gap, oldest first, and returns those that are new. */
  fill(lines) {
    const fresh = lines.filter(({ seq }) => seq > this.#end && !this.#ahead.has(seq));
    for (const line of fresh) this.#keep(line);
    const [first] = this.#missed;
    if (first && lines[0]?.seq === first.after + 1) first.after = lines.at(-1).seq;
    this.#missed = this.#missed.filter(({ after, last }) => Math.max(after, this.#end) < last);
    return fresh;
  }

  /** Takes the lines that come just before the run. */
  prepend(lines) {
    this.run = lines.concat(this.run);
  }

  /** Gives up all that is older than these lines, which are not older than the run. */
  restartAt(lines) {
    this.run = [];
    this.#end = lines[0].seq - 1;
    for (const line of lines) this.#keep(line);
    for (const seq of this.#ahead.keys()) if (seq <= this.#end) this.#ahead.delete(seq);
    this.#missed = this.#missed.filter(({ last }) => last > this.#end);
  }

  #keep(line) {
    if (!(this.newest?.seq > line.seq)) this.newest = line;
    if (line.seq <= this.#end) return;
    this.#ahead.set(line.seq, line);
    while (this.#ahead.has(this.#end + 1)) {
      this.#end++;
      this.run.push(this.#ahead.get(this.#end));
      this.#ahead.delete(this.#end);
    }
  }
}
