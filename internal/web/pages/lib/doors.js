// @ts-check
// A door is a way by which a page reaches its region: a node, or the front door, which is the region's hostname.
// A page begins at the front door, because Chromium dials that as the page opens, whether or not it is used.
//
// Any other dial's hostname tells the node, before the handshake, whether it is needed: `tried-0-5.node3.…` if the front
// door and node 5 have not answered its request, and `first.node3.…` if that has tried no other. These labels need a
// wildcard in the DNS and in the certificates. Until a device has seen one work, it dials the nodes by their bare names.

/** @typedef {number} Door a node's id, or `front` */
export const front = 0;

// Long enough that a hung node costs a member one hedge in a visit to the market, and short enough that a node which
// has been mended soon has its share of phones again.
const longestStay = 5 * 60 * 1000;
// A trial of the labels that fails costs a lookup, or a handshake.
const trialsApart = 24 * 60 * 60 * 1000;
// A program of a lower level takes every labelled dial for a hedge.
const levelOfLabels = 4;
// A node keeps an idle connection for a minute, and for five seconds after a receipt.
const staysOpen = { afterRead: 50000, afterOrder: 4000 };
// A busy node has answered, and trying it again takes no handshake. Only one that stays busy is worth leaving.
const busyAnswersBorne = 2;
const waitsKept = 5;
// One slow answer may have stood in a backlog, and must not have the next request wait as long at a dead node.
const longestSurprise = 1000;

/**
 * @typedef {object} Memory what is kept between pages
 * @property {number[]} waits the latest on new connections
 * @property {Door} [favourite] the door that last answered
 * @property {number} [since] when it became that
 * @property {boolean} [labels] whether they are known to work
 * @property {number} [lastTrial] of the labels that failed: 0 if one is wanted, and missing if the region cannot read them
 */

/** What a device has learned of a region's doors: which to try first, by what name, and how long an answer usually takes. */
export class Doors {
  #name;
  #origins;
  /** @type {Door[]} the most promising first */
  #queue;
  /** @type {Memory} */
  #memory;
  /** @type {Map<Door, { origin: string, until: number }>} the connections that are probably open and idle */
  #idle = new Map();
  /** @type {Set<Door>} those that have answered this page */
  #answered = new Set();
  /** @type {Door | undefined} the node that the latest connection to the front door leads to, once that has been heard */
  #frontNode;
  #usesLabels = false;
  /** Whether the next request is to try them. */
  #isTrialDue;
  /** @type {Door | undefined} the node whose next dial is that trial */
  #onTrial;
  /** @type {{ nodes: Door[], until: number }} those that the latest answer called absent */
  #absent = { nodes: [], until: 0 };
  #latestWait = 0;
  #busyAnswers = 0;

  /** @param {string} name @param {Map<Door, string>} origins of the front door, and of each node by its bare name */
  constructor(name, origins) {
    this.#name = `doors/${name}`;
    this.#origins = origins;
    this.#memory = JSON.parse(localStorage.getItem(this.#name) ?? "null") ?? { waits: [] };
    const { favourite, labels, lastTrial } = this.#memory;
    // In any fixed order, all who leave one node would land on the same other.
    this.#queue = [front, ...shuffled(this.#nodes)];
    if (favourite && origins.has(favourite) && !this.#hasOverstayed) this.#promote(favourite);
    this.#isTrialDue = !labels && lastTrial !== undefined && Math.abs(Date.now() - lastTrial) > trialsApart;
  }

  /** Whether the region's programs are known to read labels. Older ones reset even dials that are needed, when they are only busy. */
  get regionReadsLabels() {
    return Boolean(this.#memory.labels) || this.#memory.lastTrial !== undefined;
  }

  /** Whether the latest request has them. */
  get usesLabels() {
    return this.#usesLabels;
  }

  /** The nodes that serve nobody, by the region's recent word. */
  get absent() {
    return performance.now() < this.#absent.until ? this.#absent.nodes : [];
  }

  get #nodes() {
    return [...this.#origins.keys()].filter((door) => door !== front);
  }

  get #hasOverstayed() {
    return Math.abs(Date.now() - (this.#memory.since ?? 0)) > longestStay;
  }

  /** @param {Set<Door>} tried by the request so far */
  inOrder(tried) {
    if (!tried.size) this.#beginRequest();
    const doors = this.#queue.filter((door) => this.isOpenTo(door, tried));
    return this.#onTrial ? [...new Set([this.#onTrial, ...doors])] : doors;
  }

  /** A request dials the front door only once, since there it would pass for a new one. @param {Door} door @param {Set<Door>} tried */
  isOpenTo(door, tried) {
    return door !== front || !tried.has(front) || this.#idle.has(front) || !this.#usesLabels;
  }

  /** @param {Door} door */
  isFirst(door) {
    return this.#queue[0] === door;
  }

  /** Whether a connection to a door is probably open and idle. @param {Door} door */
  hasIdle(door) {
    return performance.now() < (this.#idle.get(door)?.until ?? 0);
  }

  /** Whether a door may lead to any of the nodes. @param {Door} door */
  isAnonymous(door) {
    return door === front && !this.#frontNode;
  }

  #beginRequest() {
    const { favourite, labels } = this.#memory;
    this.#usesLabels = Boolean(labels);
    if (favourite && this.#hasOverstayed) {
      this.#memory.favourite = undefined;
      this.#promote(front);
    }
    if (!this.#isTrialDue || this.#idle.has(this.#queue[0])) return; // A trial is not worth a handshake of its own.
    this.#isTrialDue = false;
    this.#onTrial = this.#queue.find((door) => door !== front);
  }

  /** Notes that a dial has failed. A trial that has only lost to a hedge is made again by the next page. @param {string} origin */
  failed(origin) {
    if (!this.#usesLabels && !this.#memory.labels && origin.includes("//first.")) this.#remember({ lastTrial: Date.now() });
  }

  /**
   * Returns the origin for one request. A browser pools connections by origin, so an idle one is reached by the name that opened it.
   *
   * @param {Door} door
   * @param {Set<Door>} tried
   */
  take(door, tried) {
    const bare = /** @type {string} */ (this.#origins.get(door));
    const idle = this.#idle.get(door);
    const isTrial = door === this.#onTrial;
    this.#idle.delete(door);
    this.#onTrial = undefined;
    if (!isTrial && idle && performance.now() < idle.until) return idle.origin;
    if (door === front) this.#frontNode = undefined;
    if (door === front || !(isTrial || this.#usesLabels)) return bare;
    const nodes = [...new Set([...tried].map((other) => other || (this.#frontNode ?? front)))].sort((a, b) => a - b);
    return bare.replace("//", `//${nodes.length ? ["tried", ...nodes].join("-") : "first"}.`);
  }

  /** Notes that a request has left its connection idle. @param {Door} door @param {string} origin @param {boolean} wasOrder */
  release(door, origin, wasOrder) {
    this.#idle.set(door, { origin, until: performance.now() + (wasOrder ? staysOpen.afterOrder : staysOpen.afterRead) });
  }

  /**
   * Notes that a node has been heard.
   *
   * @param {Door} door
   * @param {string} origin
   * @param {{ node: number, level: number, absent: Door[] }} speaker its id, the highest level that all its region's programs know, and whom it misses
   */
  heard(door, origin, { node, level, absent }) {
    if (door === front && node !== this.#frontNode && this.#nodes.includes(node)) {
      this.#frontNode = node;
      this.demote(node); // Its own name is no way round it.
    }
    this.#absent = { nodes: this.#nodes.filter((other) => absent.includes(other)), until: performance.now() + staysOpen.afterRead };
    for (const other of this.#absent.nodes) this.demote(other);
    const { labels, lastTrial } = this.#memory;
    if (!(level >= levelOfLabels && origin.startsWith("https:"))) {
      if (labels || lastTrial !== undefined) this.#remember({ labels: undefined, lastTrial: undefined });
    } else if (origin !== this.#origins.get(door)) {
      if (!labels) this.#remember({ labels: true });
    } else if (!labels && lastTrial === undefined) {
      this.#remember({ lastTrial: 0 });
    }
  }

  doubtLabels() {
    if (!this.#memory.labels) return;
    this.#isTrialDue = true;
    this.#remember({ labels: undefined, lastTrial: 0 });
  }

  get medianWait() {
    const { waits } = this.#memory;
    return waits.toSorted((a, b) => a - b)[Math.floor(waits.length / 2)] ?? 0;
  }

  /** It rises at once when the link or the region slows down, and one quick answer does not bring it down. */
  get usualWait() {
    return Math.max(this.medianWait, Math.min(longestSurprise, Math.max(this.#memory.waits.at(-1) ?? 0, this.#latestWait)));
  }

  /** Notes that a door has brought the region's word. @param {Door} door @param {number} wait */
  answered(door, wait) {
    this.#promote(door);
    this.#latestWait = wait;
    this.#busyAnswers = 0;
    if (!this.#answered.has(door)) this.#remember({ waits: [...this.#memory.waits, Math.round(wait)].slice(-waitsKept) });
    this.#answered.add(door);
    if (door !== this.#memory.favourite) this.#remember({ favourite: door, since: Date.now() });
  }

  /** @param {Door} door */
  wasBusy(door) {
    this.#busyAnswers++;
    if (this.#busyAnswers <= busyAnswersBorne) return;
    this.#busyAnswers = 0;
    this.demote(door);
  }

  /** @param {Door} door */
  demote(door) {
    this.#queue = [...this.#queue.filter((other) => other !== door), door];
  }

  /** @param {Door} door */
  #promote(door) {
    this.#queue = [door, ...this.#queue.filter((other) => other !== door)];
  }

  /** @param {Partial<Memory>} news */
  #remember(news) {
    try {
      localStorage.setItem(this.#name, JSON.stringify(Object.assign(this.#memory, news)));
    } catch (error) {
      console.warn(error); // The answer is good all the same.
    }
  }
}

/** @template T @param {T[]} items */
export function shuffled(items) {
  const drawn = items.map((item) => ({ item, lot: Math.random() }));
  return drawn.sort((a, b) => a.lot - b.lot).map(({ item }) => item);
}
