import { Backoff } from "/lib/backoff.js";
import { toHex, utf8 } from "/lib/bytes.js";
import { form } from "/lib/charter.js";
import { Clock } from "/lib/clock.js";
import { Doors, front } from "/lib/doors.js";
import { Hedge } from "/lib/hedge.js";
import { sign } from "/lib/keys.js";
import { declined, Problem } from "/lib/problem.js";
import { sleep } from "/lib/wait.js";
import { capital, t } from "/lib/words.js";

export { declined, Problem };

export const patience = 8000; // longer than a node waits for its region
// Enough for a change of leader. A crowd that went on trying for longer would keep an overloaded region from recovering.
const retryFor = 4000;
// A member who has scanned or tapped waits out a stall of ten seconds, and the backlog after it. Her first copy holds her
// place in that, so it is kept for both. If a scan is turned away time after time, it makes no more attempts
// than others do in `retryFor`.
const patientAsk = { patience: 25000, lasts: 30000, attempts: 6, lastAttempt: 5000 };
const passLife = 10 * 60 * 1000;
const urgentRoutes = /^\/v1\/(payees|orders)\b/;
const feedRoute = /\/live\b/;
const membersRoutes = /^\/v1\/(accounts|payees|orders)\b/;

/** What an answer says of the node that gave it: its id, its charter's version and its pages' edition. */
export function servedBy(response) {
  const [node, version, edition] = response.headers.get("Region-Node")?.split(" ") ?? [];
  return { node: Number(node), version: (form.isBrief && response.headers.get("Region-Brief")) || version, edition };
}

// A node that is busy or out of touch may know neither the time nor the charter.
const inTouch = (response) => response?.status < 429;

/** A region's API, through whichever of its doors works. */
export class Region {
  clock = new Clock();
  /** The version of the charter that its latest answer named. */
  version;
  /** Settles once the charter that is being fetched, if any, has come or failed to. It never rejects. */
  learning;
  /** These are told what each answer is `servedBy`, and of each charter that is fetched. */
  onAnswer;
  onCharter;
  #doors;
  #passes = new Map();
  #shelf;

  constructor(networkID, restores, shelf) {
    this.networkID = networkID;
    this.restores = restores;
    this.#shelf = shelf;
  }

  /** The era that the region last named. A device with no signal must name it too, once the region's time has gone back. */
  async era() {
    return this.clock.era ?? this.#shelf.get(`era/${this.id}`);
  }

  /** Takes the region's entry in a charter, and its doors: the front one, and then each node's. */
  describe(entry, doors) {
    // A false entry could have a field of any name.
    const { id, name, nodes, generation, operators, treasurers, registrars } = entry;
    Object.assign(this, { id, name, nodes, generation, operators, treasurers, registrars, doors, title: capital(name) });
    if (this.restores.begun(this) > (generation ?? 0)) this.generation = this.restores.begun(this);
    const ids = [front, ...this.nodes.map(({ id }) => id)];
    this.#doors = new Doors(this.name, new Map(ids.map((door, i) => [door, doors[i]])));
  }

  /** Returns once the region has been heard from, and its news taken in. It asks only if no earlier answer will do. */
  async catchUp() {
    if (!this.clock.reliable) await this.ask("/readyz", { patient: true });
    await this.learning;
  }

  /** The region's time, for a deadline. */
  async time() {
    await this.catchUp();
    return this.clock.now();
  }

  /**
   * Returns the region's own charter, if it answers. Orders name their region's generation, which a restore raises. Other
   * islands may not hear of that for weeks.
   */
  learnCharter() {
    const learn = async (text) => {
      const charter = JSON.parse(text);
      const generation = charter.regions.find(({ id }) => id === this.id)?.generation;
      // Old machines of an earlier release do not name their generation in every answer.
      if ((generation ?? 0) < this.restores.begun(this)) return this.doors.forEach((door) => this.#stop(door));
      this.generation = generation;
      this.onCharter?.(charter, text);
      await this.restores.learn(this, charter).catch(console.debug);
      return charter;
    };
    this.learning ??= this.ask(form.path, { as: "text" })
      .then(learn)
      .catch(console.debug)
      .finally(() => (this.learning = undefined));
    return this.learning;
  }

  /**
   * Returns [what `read` finds, a pin]. A restore gives lines' numbers to others and frees ids, so an order that rests on
   * such a finding must carry the pin. It is then signed for no later generation than the one that was read.
   */
  async pin(read) {
    for (;;) {
      const { generation } = this;
      const found = await read();
      await this.learning;
      if (generation === this.generation) return [found, { generation }];
    }
  }

  /** Asks for JSON, again and again for a few seconds, until the region answers or declines. If `patient`, it bears silence for longer. */
  async ask(path, { patient, ...options } = {}) {
    const backoff = new Backoff();
    const deadline = performance.now() + (patient ? patientAsk.lasts : retryFor);
    for (let attempts = 1; ; attempts++) {
      try {
        const within = patient ? Math.min(patientAsk.patience, deadline - performance.now()) : patience;
        return await this.attempt(path, { ...options, backoff, within });
      } catch (problem) {
        if (declined(problem) || problem.code === "not_copied") throw problem;
        // A long pause must not cost a scan its last attempt.
        const untilLast = deadline - patientAsk.lastAttempt - performance.now();
        const pause = Math.min(backoff.after(problem), patient && untilLast > 0 ? untilLast : Infinity);
        if (patient && attempts > 1) backoff.grow(); // So that its few attempts outlast a crush of some seconds.
        if (performance.now() + pause > deadline || (patient && attempts === patientAsk.attempts)) throw this.silence();
        await sleep(pause);
      }
    }
  }

  /** Asks one node at a time, since the body may be a large file. @param {string} path @param {{ key: any, body: Uint8Array, within: number }} options */
  async askInTurn(path, options) {
    await this.ask("/readyz");
    let silence;
    for (const door of this.doors) {
      try {
        return await this.attempt(path, { ...options, door });
      } catch (problem) {
        if (declined(problem)) throw problem;
        silence = problem;
      }
    }
    throw silence;
  }

  /** Makes one attempt to get JSON, which it may leave `as` text. Throws nothing but a Problem. */
  async attempt(path, { signal, as = "json", within, ...options }) {
    const giveUp = new AbortController();
    setTimeout(() => giveUp.abort(), within ?? (path === "/v1/orders" ? patientAsk.patience : patience));
    signal?.addEventListener("abort", () => giveUp.abort(), { signal: giveUp.signal });
    const response = await this.open(path, { ...options, signal: giveUp.signal });
    return response[as]().catch(() => Promise.reject(this.silence()));
  }

  /**
   * Makes one attempt, and returns a successful response. It is hedged, unless it is for one `door`. A caller that tries
   * again should give the `backoff` by which it does, so that the hedges slow down too. Machines that a restore has left
   * behind count as silent, unless it is to hear them `evenIfOld`. `onOpen` is given a function that leaves the door
   * which answered, should its feed then fail.
   */
  async open(path, { key, body, signal, door, evenIfOld, onOpen, backoff = new Backoff() }) {
    const doors = this.#doors;
    const send = (origin, signal) => this.#send(origin, path, { key, body, signal, evenIfOld });
    const manner = { backoff, signal, isOrder: Boolean(body), isUrgent: urgentRoutes.test(path), isFeed: feedRoute.test(path) };
    const reply = await (door ? send(door, signal) : new Hedge(doors, manner, send).run());
    const { response, problem, doubt } = reply;
    if (!door && inTouch(response)) this.onAnswer?.(servedBy(response));
    if (problem) throw Object.assign(problem, { doubt });
    onOpen?.(() => {
      doors.demote(reply.door);
      backoff.tried().add(reply.door);
    });
    return response;
  }

  async #send(door, path, request, renewed) {
    let response, problem;
    try {
      response = await this.#fetch(door, path, request);
      const generation = Number(response.headers.get("Region-Generation") ?? NaN);
      if (generation < this.restores.begun(this) && !request.evenIfOld) {
        response.body?.cancel().catch(console.debug);
        this.#stop(door);
        return { problem: this.silence() };
      }
      if (this.restores.isNews({ id: this.id, generation })) this.learnCharter();
      const time = response.headers.get("Region-Time");
      if (time && inTouch(response) && !request.evenIfOld) {
        const era = Number(response.headers.get("Region-Era"));
        if (era > 1 && era !== this.clock.era) this.#shelf.put(`era/${this.id}`, era).catch(console.warn);
        this.clock.set(Number(time), era);
        this.version = servedBy(response).version;
      }
      if (response.ok) return { response };
      problem = await response.json();
    } catch {
      // Only a node can say what a node did, so all else is unknown.
    }
    if (response?.status === 401 && !renewed) {
      this.#passes.clear();
      return this.#send(door, path, request, true);
    }
    if (!problem?.answer) return { problem: this.silence() };
    return { response, problem: new Problem(problem) };
  }

  async #fetch(door, path, { key, body, signal }) {
    // The browser's cache may hold what a captured node once said.
    const options = { method: body ? "POST" : "GET", body, signal, cache: "no-store" };
    if (!key) return fetch(door + path, options);
    const pass = await this.#pass(key);
    // At another origin a header would cost a round trip, for a CORS preflight. An officer's pass can do more than
    // read, and is kept out of URLs.
    const isOfficer = [this.operators, this.treasurers, this.registrars].some((keys) => keys?.includes(key.id));
    if (!door.startsWith(location.origin) && membersRoutes.test(path) && !isOfficer)
      return fetch(`${door}${path}${path.includes("?") ? "&" : "?"}pass=${pass}`, options);
    return fetch(door + path, { ...options, headers: { Authorization: `Bearer ${pass}` } });
  }

  #stop(door) {
    this.restores.tell(this, door).catch(console.debug);
  }

  silence() {
    return new Problem({ answer: "unknown", code: "unknown", detail: t("{island} is not answering just now.", { island: this.title }) });
  }

  async #pass(key) {
    // The device's date is a fair first guess: a wrong one only costs a second request.
    const now = this.clock.now() ?? Date.now();
    const left = this.#passes.get(key.id)?.until - now;
    if (!(left > passLife / 2 && left < 2 * passLife)) {
      // Its end moves in steps, so that the next page signs the same pass, which nodes have checked already. Each key
      // has steps of its own, or all feeds would end together.
      const until = now + passLife - ((now + parseInt(key.id.slice(0, 8), 16)) % (passLife / 2));
      const signature = await sign(key, utf8(`islandline pass v1\n${this.networkID}\n${this.id}\n${until}\n`));
      this.#passes.set(key.id, { until, text: `${key.id}.${until}.${toHex(signature)}` });
    }
    return this.#passes.get(key.id).text;
  }
}
