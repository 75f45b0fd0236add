import { toHex, utf8 } from "/lib/bytes.js";
import { Clock } from "/lib/clock.js";
import { sign } from "/lib/keys.js";
import { capital, sentence } from "/lib/words.js";

const patience = 8000; // longer than a node waits for its region
const passLife = 10 * 60 * 1000;

/** Whether the region considered a request and said no, for good or for now. */
export const declined = (problem) => ["refused", "not_now"].includes(problem?.answer);

/** One of the four answers: refused, not_now, busy or unknown. */
export class Problem extends Error {
  constructor({ answer, code, detail, receipt, retry_after: retryAfter }) {
    super(sentence(detail));
    Object.assign(this, { answer, code, receipt, retryAfter });
  }
}

/** A region's API, through whichever of its doors works. */
export class Region {
  clock = new Clock();
  #door = 0;
  #passes = new Map();

  constructor(networkID, entry, doors) {
    Object.assign(this, entry, { networkID, doors, title: capital(entry.name) });
  }

  /** The region's time, for a deadline. It asks only if no earlier answer tells it. */
  async time() {
    if (!this.clock.reliable) await this.ask("/readyz");
    return this.clock.now();
  }

  /** Orders name their region's generation, which a restore raises. Other islands may not hear of that for weeks. */
  async learnGeneration() {
    const { regions } = await this.ask("/v1/charter");
    this.generation = regions.find(({ id }) => id === this.id).generation;
  }

  /** Asks for JSON, trying each door until one answers or refuses. Only for what is safe to ask twice. */
  async ask(path, options) {
    for (let left = this.doors.length; ; left--) {
      try {
        return await this.attempt(path, options);
      } catch (problem) {
        if (declined(problem)) throw problem;
        if (left === 1) throw this.#silence();
      }
    }
  }

  /** Asks once. Throws nothing but a Problem. */
  async attempt(path, options) {
    const response = await this.open(path, { ...options, signal: AbortSignal.timeout(patience) });
    return response.json().catch(() => Promise.reject(this.#silence()));
  }

  /** Returns a successful response, from the door given or else the one in favour. */
  async open(path, { key, body, signal, door = this.doors[this.#door], renewed }) {
    let response, problem;
    try {
      const headers = key ? { Authorization: await this.#pass(key) } : {};
      response = await fetch(door + path, { method: body ? "POST" : "GET", headers, body, signal });
      // A node that is busy or out of touch may not know the time.
      const time = response.headers.get("Region-Time");
      if (time && response.status < 429) this.clock.set(Number(time));
      if (response.ok) return response;
      problem = await response.json();
    } catch {
      // Only a node can say what a node did, so all else is unknown.
    }
    if (response?.status === 401 && !renewed) {
      this.#passes.clear();
      return this.open(path, { key, body, signal, door, renewed: true });
    }
    const sameAtEveryDoor = declined(problem) || problem?.code === "over_budget";
    if (!sameAtEveryDoor && door === this.doors[this.#door]) this.moveOn();
    throw problem?.answer ? new Problem(problem) : this.#silence();
  }

  moveOn() {
    this.#door = (this.#door + 1) % this.doors.length;
  }

  #silence() {
    return new Problem({ answer: "unknown", code: "unknown", detail: `${this.title} is not answering just now` });
  }

  async #pass(key) {
    // The device's date is a fair first guess: a wrong one only costs a second request.
    const now = this.clock.now() ?? Date.now();
    const left = this.#passes.get(key.id)?.until - now;
    if (!(left > passLife / 2 && left < 2 * passLife)) {
      const until = now + passLife;
      const signature = await sign(key, utf8(`islandline pass v1\n${this.networkID}\n${this.id}\n${until}\n`));
      this.#passes.set(key.id, { until, text: `Bearer ${key.id}.${until}.${toHex(signature)}` });
    }
    return this.#passes.get(key.id).text;
  }
}
