// Hedging: when a node has not answered in its usual time, the same request goes to another as well, and the first
// answer is taken. Every request may be repeated, since the ledger decides an order's id once.

import { declined, inconclusive } from "/lib/problem.js";

// A hung node may add half a second. This leaves room for the jitter, a second hedge, and that one's answer.
const leastWait = 250;
const leastWaitForTwin = 100;
const margin = 1.5; // over the usual wait
const mostInFlight = 3;

/** Whether a reply is the region's word, so that any other node would say the same. */
const fromRegion = ({ problem }) =>
  !problem || declined(problem) || ["over_budget", "disk_full"].includes(problem.code);

/** Whether a reply to an order is true of all its copies. Another may have got through before this was turned away. */
const speaksForAll = ({ problem }) => !problem || problem.receipt || problem.code === "id_conflict";

/**
 * One attempt at a request, through as many doors as it takes. `send(door, signal)` never rejects, and gives a reply:
 * { response, problem, node }. The attempt ends with the region's word, or else when no copy is left in flight.
 */
export class Hedge {
  #doors;
  #backoff;
  #signal;
  #isOrder;
  #send;
  #untried;
  /** The AbortController of each door that has yet to reply, oldest first. */
  #inFlight = new Map();
  #timer;
  #best;
  #doubt = false;
  #resolve;

  constructor(doors, { backoff, signal, isOrder }, send) {
    this.#doors = doors;
    this.#backoff = backoff;
    this.#signal = signal;
    this.#isOrder = isOrder;
    this.#send = send;
    this.#untried = doors.inOrder();
  }

  /** Returns the best reply. Its `doubt` is set if some copy may have been carried out without our hearing. */
  run() {
    return new Promise((resolve) => {
      this.#resolve = resolve;
      const first = this.#sendCopy();
      this.#timer = setTimeout(() => this.#hedge(this.#doors.isAnonymous(first)), this.#delay());
    });
  }

  /** A hedge for an anonymous door may have gone to the very node that hangs, so the next follows it closely. */
  #hedge(mayBeTwin) {
    if (!this.#untried.length || this.#signal?.aborted) return;
    // The first copy is kept, because if every node is slow it is the nearest to an answer.
    if (this.#inFlight.size === mostInFlight) this.#giveUpOn([...this.#inFlight.keys()][1]);
    this.#sendCopy();
    this.#backoff.grow();
    const delay = mayBeTwin ? Math.max(leastWaitForTwin, margin * this.#doors.usualWait) : this.#delay();
    this.#timer = setTimeout(() => this.#hedge(false), delay);
  }

  #delay() {
    return Math.max(leastWait, margin * this.#doors.usualWait) + this.#backoff.pause();
  }

  #sendCopy() {
    const door = this.#untried.shift();
    const hangUp = new AbortController();
    if (this.#signal?.aborted) hangUp.abort();
    this.#signal?.addEventListener("abort", () => hangUp.abort());
    this.#inFlight.set(door, hangUp);
    const sent = performance.now();
    this.#send(door, hangUp.signal).then((reply) => this.#take(door, reply, performance.now() - sent));
    return door;
  }

  #take(door, reply, wait) {
    const asked = [...this.#inFlight.keys()];
    if (!this.#inFlight.delete(door)) return; // We hung up on it.
    this.#doors.identify(door, reply.node);
    if (inconclusive(reply.problem)) this.#doubt = true;
    if (fromRegion(reply)) {
      clearTimeout(this.#timer);
      for (const slower of asked.slice(0, asked.indexOf(door))) this.#doors.demote(slower);
      this.#doors.answered(door, wait);
    } else if (reply.problem.code === "busy") {
      this.#doors.wasBusy(door);
    } else {
      this.#doors.demote(door);
    }
    if (fromRegion(reply) || !this.#best || !fromRegion(this.#best)) this.#best = reply;
    const settled = fromRegion(reply) && (!this.#isOrder || speaksForAll(reply));
    if (settled || !this.#inFlight.size) this.#end();
  }

  #giveUpOn(door) {
    this.#hangUp(door);
    this.#doors.demote(door);
  }

  #hangUp(door) {
    this.#inFlight.get(door).abort();
    this.#inFlight.delete(door);
    this.#doubt = true;
  }

  #end() {
    clearTimeout(this.#timer);
    for (const door of [...this.#inFlight.keys()]) this.#hangUp(door);
    this.#resolve({ ...this.#best, doubt: this.#doubt });
  }
}
