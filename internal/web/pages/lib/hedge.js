// Hedging: when a node has not answered in its usual time, the same request goes to another as well, and the first
// answer is taken. Every request may be repeated, since the ledger decides an order's id once.

import { declined, inconclusive } from "/lib/problem.js";

// Two of a region's five nodes may hang, so one of any three will answer. Hedges come in quick steps until three have been
// asked by name. The front door does not count while it is anonymous, since any of them may be the same node.
const nodesAsked = 3;
// In a scan or a tap the last step is taken by 210 ms, which leaves 90 for the answers. Other requests are in less of a hurry.
const urgentSteps = { lastBy: 210, apart: 55 };
const leastWait = 250;
const margin = 1.5; // over the usual wait
// When all are silent the region has stalled. A browser goes on with a dial that its page has given up, so each further
// copy would be one more for nodes that have a backlog. Only after a stall's length are the other nodes worth a try.
const leastLife = 12000;

/** Whether a reply is the region's word, so that any other node would say the same. */
const fromRegion = ({ problem }) =>
  !problem || declined(problem) || ["over_budget", "disk_full"].includes(problem.code);

/** Whether a reply to an order is true of all its copies. Another may have got through before this was turned away. */
const speaksForAll = ({ problem }) => !problem || problem.receipt || problem.code === "id_conflict";

/**
 * One attempt at a request, through as many doors as it takes. `send(door, signal)` never rejects, and gives a reply:
 * { response, problem, node }. The attempt ends with the region's word, or else when no copy is left in flight.
 * A node that is unavailable counts as one that hangs, but is not waited for: the attempt goes on to each other door.
 */
export class Hedge {
  #doors;
  #backoff;
  #signal;
  #isOrder;
  #isUrgent;
  #send;
  #untried;
  /** { hangUp, sent } for each door that has yet to reply, oldest first. */
  #inFlight = new Map();
  #mostInFlight;
  #quickUntil;
  #timer;
  #best;
  #doubt = false;
  #resets = 0;
  #unavailable = 0;
  #unasked;
  #resolve;

  constructor(doors, { backoff, signal, isOrder, isUrgent }, send) {
    this.#doors = doors;
    this.#backoff = backoff;
    this.#signal = signal;
    this.#isOrder = isOrder;
    this.#isUrgent = isUrgent;
    this.#send = send;
    this.#untried = doors.inOrder();
    this.#unasked = this.#untried.length;
    this.#mostInFlight = nodesAsked + Number(doors.isAnonymous(this.#untried[0]));
    this.#quickUntil = backoff.isShort ? performance.now() + this.#mostInFlight * this.#step(leastWait) : 0;
  }

  /** Returns the best reply. Its `doubt` is set if some copy may have been carried out without our hearing. */
  run() {
    return new Promise((resolve) => {
      this.#resolve = resolve;
      this.#sendCopy();
      this.#awaitStep(urgentSteps.lastBy - urgentSteps.apart * (this.#mostInFlight - 2));
    });
  }

  #awaitStep(ifUrgent) {
    const isQuick = this.#inFlight.size < this.#mostInFlight && performance.now() < this.#quickUntil;
    if (!isQuick) this.#backOff(this.#step(leastWait));
    // An order has its connection already, so it will not wait as its scan did for a handshake in a crowd.
    else if (this.#isOrder && this.#isUrgent) this.#hedgeAfter(Math.max(ifUrgent, margin * this.#doors.medianWait));
    else this.#hedgeAfter(this.#step(this.#isUrgent ? ifUrgent : leastWait));
  }

  #step(least) {
    return Math.max(least, margin * this.#doors.usualWait);
  }

  /** Only a pause that runs its course makes the next one longer. */
  #backOff(extra) {
    clearTimeout(this.#timer);
    this.#timer = setTimeout(() => {
      this.#backoff.grow();
      this.#hedge();
    }, extra + this.#backoff.pause());
  }

  #hedgeAfter(delay) {
    clearTimeout(this.#timer);
    this.#timer = setTimeout(() => this.#hedge(), delay);
  }

  #hedge() {
    if (this.#signal?.aborted) return;
    if (this.#untried.length && this.#hasRoom()) this.#sendCopy();
    this.#awaitStep(urgentSteps.apart);
  }

  /** No copy is given up to make room, since any of them may be near the head of a crowded node's queue. */
  #hasRoom() {
    return this.#inFlight.size < this.#mostInFlight || this.#ageOfCopy(1) >= leastLife;
  }

  #sendCopy() {
    const door = this.#untried.shift();
    this.#unasked--;
    const hangUp = new AbortController();
    if (this.#signal?.aborted) hangUp.abort();
    this.#signal?.addEventListener("abort", () => hangUp.abort());
    const sent = performance.now();
    this.#inFlight.set(door, { hangUp, sent });
    this.#send(door, hangUp.signal).then((reply) => this.#take(door, reply, performance.now() - sent));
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
    if (!fromRegion(reply)) {
      this.#untried.push(door); // Those still in flight may never reply.
      this.#mostInFlight = nodesAsked + 1; // It may now come to the front door's node by its name too.
      if (reply.problem.code === "unavailable") this.#unavailable++;
    }
    if (fromRegion(reply) || !this.#best || !fromRegion(this.#best)) this.#best = reply;
    const settled = fromRegion(reply) && (!this.#isOrder || speaksForAll(reply));
    if (settled || (!this.#inFlight.size && !this.#goesRound())) this.#end();
    else if (!fromRegion(this.#best)) this.#followFailure(reply);
  }

  /** Whether a minority of the nodes has said that it is unavailable, and some door has yet to be asked. */
  #goesRound() {
    const isMinority = this.#unavailable > 0 && this.#unavailable < nodesAsked;
    return isMinority && this.#unasked > 0 && !fromRegion(this.#best) && !this.#signal?.aborted;
  }

  #followFailure({ problem, node }) {
    if (this.#goesRound() && (problem.code === "unavailable" || !this.#inFlight.size)) this.#hedge();
    else if (node) this.#backOff(0);
    else this.#followReset();
  }

  /** A crowded node resets a hedge, which costs it an eighth of a handshake. A node that has stopped looks the same. */
  #followReset() {
    this.#resets++;
    // If several have reset a read and no other is silent, its one copy most likely has its place in a queue. It leaves that as long again.
    if (!this.#isOrder && this.#resets > 1 && this.#inFlight.size === 1) this.#backOff(this.#ageOfCopy(0));
    else this.#backOff(0);
  }

  #ageOfCopy(place) {
    return performance.now() - [...this.#inFlight.values()][place].sent;
  }

  #hangUp(door) {
    this.#inFlight.get(door).hangUp.abort();
    this.#inFlight.delete(door);
    this.#doubt = true;
  }

  #end() {
    clearTimeout(this.#timer);
    for (const door of [...this.#inFlight.keys()]) this.#hangUp(door);
    this.#resolve({ ...this.#best, doubt: this.#doubt });
  }
}
