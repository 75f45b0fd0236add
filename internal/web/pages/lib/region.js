import { toHex, utf8 } from "/lib/bytes.js";
import { sign } from "/lib/keys.js";
import { capital, sentence } from "/lib/words.js";

const patience = 8000; // longer than a node waits for its region
const passLife = 10 * 60 * 1000;

/** Whether the region considered a request and said no, for good or for now. */
export const declined = (problem) => ["refused", "not_now"].includes(problem?.answer);

/** One of the four answers: refused, not_now, busy or unknown. */
export class Problem extends Error {
  constructor({ answer, code, detail, receipt, time }) {
    super(sentence(detail));
    Object.assign(this, { answer, code, receipt, time });
  }
}

/** A region's API, through whichever of its doors works. */
export class Region {
  #door = 0;
  #skew = 0;
  #passes = new Map();

  constructor(networkID, entry, doors) {
    Object.assign(this, entry, { networkID, doors, title: capital(entry.name) });
  }

  /** The region's time, as far as this device has learned it. */
  now() {
    return Date.now() + this.#skew;
  }

  setClock(time) {
    this.#skew = time - Date.now();
    this.#passes.clear();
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
    let problem;
    try {
      const headers = key ? { Authorization: await this.#pass(key) } : {};
      const response = await fetch(door + path, { method: body ? "POST" : "GET", headers, body, signal });
      if (response.ok) return response;
      problem = await response.json();
    } catch {
      // Only a node can say what a node did, so all else is unknown.
    }
    if (problem?.code === "pass_expired" && !renewed) {
      this.setClock(problem.time);
      return this.open(path, { key, body, signal, door, renewed: true });
    }
    if (!declined(problem) && door === this.doors[this.#door]) this.moveOn();
    throw problem?.answer ? new Problem(problem) : this.#silence();
  }

  moveOn() {
    this.#door = (this.#door + 1) % this.doors.length;
  }

  #silence() {
    return new Problem({ answer: "unknown", code: "unknown", detail: `${this.title} is not answering just now` });
  }

  async #pass(key) {
    if (!(this.#passes.get(key.id)?.until > this.now() + passLife / 2)) {
      const until = this.now() + passLife;
      const signature = await sign(key, utf8(`islandline pass v1\n${this.networkID}\n${this.id}\n${until}\n`));
      this.#passes.set(key.id, { until, text: `Bearer ${key.id}.${until}.${toHex(signature)}` });
    }
    return this.#passes.get(key.id).text;
  }
}
