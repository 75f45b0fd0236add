// The first pause is short, because one dead node is the usual trouble. The pauses then grow so fast that a crowd which
// is being turned away makes six attempts each in four seconds, and then one every three. Even with jitter the longest
// is under the five seconds in which a region that has recovered should have heard from everyone again.
const firstPause = 50;
const growth = 2.5;
const longestPause = 3000;

/** Exponential back-off with jitter. The retries and the hedges of one request share one. */
export class Backoff {
  #usual = firstPause;

  /** How many milliseconds to leave before the next attempt. */
  pause() {
    return this.#usual * (0.5 + Math.random());
  }

  /** Whether no more than one attempt has failed or gone unanswered. */
  get isShort() {
    return this.#usual <= firstPause * growth;
  }

  grow() {
    this.#usual = Math.min(this.#usual * growth, longestPause);
  }

  /** The pause after a failure, which is no shorter than the node has asked for. */
  after({ retryAfter = 0 }) {
    const pause = 1000 * retryAfter + this.pause();
    this.grow();
    return pause;
  }
}
