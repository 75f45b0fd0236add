const tolerance = 5000;

/**
 * A region's time: what its latest answer said, plus the time elapsed since. The device's own date plays no part, except
 * in a guess. The region's time can jump either way, so the latest word always wins.
 */
export class Clock {
  #heard;
  #keptAs;

  /** `keptAs` returns the name under which the device remembers how wrong its own date is. */
  constructor(keptAs) {
    this.#keptAs = keptAs;
  }

  set(time) {
    this.#heard = { time, elapsed: performance.now(), date: Date.now() };
    const skew = time - Date.now();
    try {
      if (Math.abs(skew - this.#keptSkew) > tolerance) localStorage.setItem(this.#keptAs(), skew);
    } catch (error) {
      console.warn(error); // Full storage must not cost the answer that brought the time.
    }
  }

  /** For when the region cannot be asked: the device's date, corrected as it was at the last answer. */
  guess() {
    return this.reliable ? this.now() : Date.now() + this.#keptSkew;
  }

  get #keptSkew() {
    return Number(localStorage.getItem(this.#keptAs()));
  }

  /** Undefined until the region has answered. */
  now() {
    return this.#heard && Math.round(this.#heard.time + performance.now() - this.#heard.elapsed);
  }

  /** Some devices count no elapsed time while they sleep. Their date then runs ahead of it, and gives that away. */
  get reliable() {
    if (!this.#heard) return false;
    const drift = Date.now() - this.#heard.date - (performance.now() - this.#heard.elapsed);
    return Math.abs(drift) < tolerance;
  }
}
