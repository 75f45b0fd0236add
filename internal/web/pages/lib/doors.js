// A door is an origin by which a page reaches its region. The front door is the region's hostname, where the DNS
// spreads phones over the nodes. Each of the others names one node.

// Long enough that a hung node costs a member one hedge in a visit to the market, and short enough that a node which
// has been mended soon has its share of phones again.
const longestStay = 5 * 60 * 1000;
// A busy node has answered, and trying it again takes no handshake. Only one that stays busy is worth leaving.
const busyAnswersBorne = 2;
const waitsKept = 5;

/** What a device has learned of a region's doors: which to try first, and how long an answer usually takes. */
export class Doors {
  #name;
  #front;
  #ofNode;
  /** Every door, the most promising first. */
  #queue;
  /** Kept between pages: the door that last answered, since when, and the latest waits on new connections. */
  #memory;
  /** The doors that have answered this page, and so probably have a connection open. */
  #opened = new Set();
  #frontNode;
  #latestWait = 0;
  #busyAnswers = 0;

  /** `ofNode` maps each node's id to its door. */
  constructor(name, front, ofNode) {
    this.#name = `doors/${name}`;
    this.#front = front;
    this.#ofNode = ofNode;
    this.#memory = JSON.parse(localStorage.getItem(this.#name)) ?? { waits: [] };
    // In any fixed order, all who leave one node would land on the same other.
    this.#queue = [front, ...shuffled([...ofNode.values()])];
    if (this.#queue.includes(this.#memory.door)) {
      this.demote(front);
      this.#promote(this.#memory.door);
    }
  }

  inOrder() {
    if (this.#memory.door && Math.abs(Date.now() - this.#memory.since) > longestStay) {
      this.#memory.door = undefined;
      this.#promote(this.#front);
    }
    return [...this.#queue];
  }

  /** Whether this is the front door, and any of the others might lead to the same node. */
  isAnonymous(door) {
    return door === this.#front && !this.#frontNode;
  }

  get medianWait() {
    const { waits } = this.#memory;
    return waits.toSorted((a, b) => a - b)[Math.floor(waits.length / 2)] ?? 0;
  }

  /** It rises at once when the link or the region slows down, and one quick answer does not bring it down. */
  get usualWait() {
    return Math.max(this.medianWait, this.#memory.waits.at(-1) ?? 0, this.#latestWait);
  }

  /** Notes which node is behind the front door, since its own door is no way round it. */
  identify(door, node) {
    if (door !== this.#front || !this.#ofNode.has(node)) return;
    this.#frontNode = node;
    const twin = this.#ofNode.get(node);
    if (twin !== this.#queue[0]) this.demote(twin);
  }

  answered(door, wait) {
    this.#promote(door);
    this.#latestWait = wait;
    this.#busyAnswers = 0;
    if (this.#opened.has(door) && door === this.#memory.door) return;
    if (!this.#opened.has(door)) this.#memory.waits = [...this.#memory.waits, Math.round(wait)].slice(-waitsKept);
    this.#opened.add(door);
    if (door !== this.#memory.door) Object.assign(this.#memory, { door, since: Date.now() });
    this.#remember();
  }

  #remember() {
    try {
      localStorage.setItem(this.#name, JSON.stringify(this.#memory));
    } catch (error) {
      console.warn(error); // The answer is good all the same.
    }
  }

  wasBusy(door) {
    this.#busyAnswers++;
    if (this.#busyAnswers <= busyAnswersBorne) return;
    this.#busyAnswers = 0;
    this.demote(door);
  }

  backToFront() {
    this.#promote(this.#front);
  }

  demote(door) {
    this.#queue = [...this.#queue.filter((other) => other !== door), door];
  }

  #promote(door) {
    this.#queue = [door, ...this.#queue.filter((other) => other !== door)];
  }
}

export function shuffled(items) {
  const drawn = items.map((item) => ({ item, lot: Math.random() }));
  return drawn.sort((a, b) => a.lot - b.lot).map(({ item }) => item);
}
