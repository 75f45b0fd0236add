// The first pause is short, because one dead node is the usual trouble. The pauses then grow so fast that a crowd which
// is being turned away makes six attempts each in four seconds, and then one every three. Even with jitter the longest
// is under the five seconds in which a region that has recovered should have heard from everyone again.
const firstPause = 50;
const growth = 2.5;
const longestPause = 3000;
// A crush must not be spent on dials that are only reset. In a model of one, shorter pauses lost most of the goodput.
const pausesInACrush = { first: 6000, later: 12000 };
// As long as a scan lasts. A request that has outlived that is no longer part of the crowd in which it began.
const triesKept = 30000;

/** Exponential back-off with jitter. The retries and the hedges of one request share one. */
export class Backoff {
  #usual = firstPause;
  #tried = new Set();
  #triedSince = 0;

  /** The doors that the request has tried, for an attempt to add to. */
  tried() {
    if (performance.now() - this.#triedSince > triesKept) {
      this.#tried.clear();
      this.#usual = Math.min(this.#usual, longestPause);
    }
    if (!this.#tried.size) this.#triedSince = performance.now();
    return this.#tried;
  }

  /** Goes back to the first pause. */
  shorten() {
    this.#usual = firstPause;
  }

  /** How many milliseconds to leave before the next attempt. */
  pause() {
    return this.#usual * (0.5 + Math.random());
  }

  /** Whether no more than one attempt has failed or gone unanswered. */
  get isShort() {
    return this.#usual <= firstPause * growth;
  }

  get isStandingBack() {
    return this.#usual > longestPause;
  }

  grow() {
    this.#usual = this.isStandingBack ? pausesInACrush.later : Math.min(this.#usual * growth, longestPause);
  }

  /** Takes to the long pauses of a crush. */
  standBack() {
    this.#usual = Math.max(this.#usual, pausesInACrush.first);
  }

  /** The pause after a failure, which is no shorter than the node has asked for. */
  after({ retryAfter = 0 }) {
    const pause = 1000 * retryAfter + this.pause();
    this.grow();
    return pause;
  }
}
