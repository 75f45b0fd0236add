/**
 * A region's time: what its latest answer said, plus the time elapsed since. The device's own date plays no part. The
 * region's time can jump either way, so the latest word always wins.
 */
export class Clock {
  #heard;

  set(time, era) {
    this.#heard = { time, era, elapsed: performance.now(), date: Date.now() };
  }

  /** Undefined until the region has answered. */
  now() {
    return this.#heard && Math.round(this.#heard.time + performance.now() - this.#heard.elapsed);
  }

  /** It rises whenever the region's time goes back, and an order that names an earlier one has expired. */
  get era() {
    return this.#heard?.era;
  }

  /** Some devices count no elapsed time while they sleep. Their date then runs ahead of it, and gives that away. */
  get reliable() {
    if (!this.#heard) return false;
    const drift = Date.now() - this.#heard.date - (performance.now() - this.#heard.elapsed);
    return Math.abs(drift) < 5000;
  }
}
