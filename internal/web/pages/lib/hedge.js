// @ts-check
// Hedging: when a node has not answered in its usual time, the same request goes to another as well, and the first
// answer is taken. Every request may be repeated, since the ledger decides an order's id once.

import { front } from "/lib/doors.js";
import { declined, inconclusive } from "/lib/problem.js";

// Two of a region's five nodes may hang, so one of any three will answer. The front door does not count while it is
// anonymous, since any of them may be the same node.
const nodesAsked = 3;
// A scan or a tap has asked all three by 140 ms, which leaves over half of 300 for the answers. Others are in less of a hurry.
// Hedges with no label all seem needed, so they leave each other more time.
const urgentSteps = { first: 80, later: 30, laterBare: 50 };
const otherStep = 250;
// Nodes that the region has called absent count among the three. A further copy can help only if it was wrong, or this device's path has broken.
const doubtingStep = 1000;
const margin = 1.5; // over the usual wait
// When all are silent the region has stalled. A browser goes on with a dial that its page has given up, so each further
// copy would be one more for nodes that have a backlog. Only after a stall's length are the other nodes worth a try.
const longestStall = 12000;
// A dial that has no network, or meets a closed port, fails sooner than this. One that takes longer has been in a queue.
const queuedAfter = 500;
// A closed port takes one round trip to refuse, and an answer three. A page's own work blurs any time under this.
const finestTime = 10;

/**
 * @typedef {import("/lib/doors.js").Door} Door
 * @typedef {{ response?: Response, problem?: any }} Reply There is a response only if a node was heard.
 * @typedef {object} Manner
 * @property {import("/lib/backoff.js").Backoff} backoff
 * @property {AbortSignal} [signal]
 * @property {boolean} isOrder
 * @property {boolean} isUrgent
 * @property {boolean} isFeed whether an answer keeps its connection busy
 */

/** Whether a reply is the region's word, so that any other node would say the same. @param {Reply} reply */
const fromRegion = ({ problem }) => !problem || declined(problem) || ["over_budget", "disk_full"].includes(problem.code);

/** Whether a reply to an order is true of all its copies. Another may have got through before this was turned away. @param {Reply} reply */
const speaksForAll = ({ problem }) => !problem || problem.receipt || problem.code === "id_conflict";

/** One attempt at a request, through as many doors as it takes. It ends with the region's word, or else when no copy is left in flight. */
export class Hedge {
  #doors;
  #manner;
  #send;
  #tried;
  /** The doors with no copy in flight, the next first. */
  #free;
  /** @type {Map<Door, { hangUp: AbortController, sent: number }>} oldest first */
  #inFlight = new Map();
  /** @type {number | undefined} */
  #timer;
  /** @type {(Reply & { door: Door }) | undefined} */
  #best;
  #doubt = false;
  /** @type {Set<Door>} */
  #failedAtOnce = new Set();
  /** @type {Set<Door>} those of them that took longer than a closed port does */
  #turnedAway = new Set();
  #unavailable = 0;
  /** @type {(ending: Reply & { door?: Door, doubt: boolean }) => void} */
  #resolve = () => {};

  /**
   * @param {import("/lib/doors.js").Doors} doors
   * @param {Manner} manner
   * @param {(origin: string, signal: AbortSignal) => Promise<Reply>} send never rejects
   */
  constructor(doors, manner, send) {
    this.#doors = doors;
    this.#manner = manner;
    this.#send = send;
    this.#tried = manner.backoff.tried();
    this.#free = doors.inOrder(this.#tried);
  }

  /** Returns the best reply, and its `door`. Its `doubt` is set if some copy may have been carried out without our hearing. */
  run() {
    return new Promise((resolve) => {
      this.#resolve = resolve;
      this.#sendCopy();
      this.#awaitStep();
    });
  }

  get #nextIsUntried() {
    return this.#free.length > 0 && !this.#tried.has(this.#free[0]);
  }

  get #atNodes() {
    return [...this.#inFlight].filter(([door]) => !this.#doors.isAnonymous(door));
  }

  /** Whether one of the copies in flight must be at a node that serves, if the region is working at all. */
  get #hasAskedEnough() {
    return new Set([...this.#atNodes.map(([door]) => door), ...this.#doors.absent]).size >= nodesAsked;
  }

  /** No copy is given up to make room, since any of them may be near the head of a crowded node's queue. */
  get #hasRoom() {
    const atNodes = this.#atNodes;
    return atNodes.length < nodesAsked || performance.now() - atNodes[0][1].sent >= longestStall;
  }

  /**
   * Whether a dial that fails now has most likely been reset by a region that is overloaded. That is so if a dial had queued and
   * three nodes have been tried, or if hedges fail while a copy still waits. Two nodes may be down with their ports closed, so that takes three, or two slow ones.
   */
  get #seemsCrushed() {
    const { backoff, signal } = this.#manner;
    const [oldest] = this.#inFlight.values();
    const hasQueued = performance.now() - oldest.sent >= Math.max(queuedAfter, margin * this.#doors.usualWait);
    const areLive = this.#failedAtOnce.size >= nodesAsked || this.#turnedAway.size >= nodesAsked - 1;
    const isTurnedAway = backoff.isStandingBack || (areLive && this.#inFlight.size > 1);
    const nodesTried = [...this.#tried].filter((door) => !this.#doors.isAnonymous(door)).length;
    if (signal?.aborted || !this.#doors.regionReadsLabels) return false;
    return (hasQueued && nodesTried >= nodesAsked) || (isTurnedAway && this.#doors.usesLabels);
  }

  #awaitStep() {
    const { backoff, isOrder, isUrgent } = this.#manner;
    const isQuick = backoff.isShort && this.#nextIsUntried && this.#hasRoom;
    // An order has its connection already, so it will not wait as its scan did for a handshake in a crowd.
    const usual = isQuick && isOrder && isUrgent ? this.#doors.medianWait : this.#doors.usualWait;
    const laterStep = this.#doors.usesLabels ? urgentSteps.later : urgentSteps.laterBare;
    const urgentStep = this.#inFlight.size > 1 ? laterStep : urgentSteps.first;
    const step = Math.max(isQuick && isUrgent ? urgentStep : otherStep, margin * usual);
    // After a scan that stood in a backlog, a slow order is most likely at a crowded node and not at a dead one.
    const isInDoubt = this.#hasAskedEnough || this.#doors.usualWait >= doubtingStep;
    if (isQuick) this.#after(isInDoubt ? Math.max(step, doubtingStep) : step, () => this.#hedge());
    else this.#backOff(step);
  }

  /** Only a pause that runs its course makes the next one longer. @param {number} extra */
  #backOff(extra) {
    const { backoff } = this.#manner;
    this.#after(extra + backoff.pause(), () => {
      backoff.grow();
      this.#hedge();
    });
  }

  /** @param {number} delay @param {() => void} step */
  #after(delay, step) {
    clearTimeout(this.#timer);
    this.#timer = setTimeout(step, delay);
  }

  /**
   * How much longer a request that stands back relies on its place in a queue. Its next dial would be labelled as spare,
   * and only add to the crush. That place may be at a silent node, though, so it counts for no longer than a stall.
   */
  get #patienceLeft() {
    const [oldest] = this.#inFlight.values();
    const wouldBeSpare = this.#doors.usesLabels && !this.#free.some((door) => this.#doors.hasIdle(door));
    return oldest && wouldBeSpare && this.#manner.backoff.isStandingBack ? oldest.sent + longestStall - performance.now() : 0;
  }

  #hedge() {
    if (this.#manner.signal?.aborted) return;
    const patience = this.#patienceLeft;
    if (patience > 0) {
      this.#after(patience, () => this.#hedge());
      return;
    }
    if (this.#free.length && this.#hasRoom) this.#sendCopy();
    this.#awaitStep();
  }

  #sendCopy() {
    const { signal, backoff } = this.#manner;
    // An overloaded region turns new dials away, so a connection is worth using again, unless it has just proved useless.
    const open = backoff.isStandingBack && !this.#unavailable ? this.#free.findIndex((free) => this.#doors.hasIdle(free)) : -1;
    const [door] = this.#free.splice(Math.max(open, 0), 1);
    const origin = this.#doors.take(door, this.#tried);
    this.#tried.add(door);
    const hangUp = new AbortController();
    if (signal?.aborted) hangUp.abort();
    signal?.addEventListener("abort", () => hangUp.abort());
    const sent = performance.now();
    this.#inFlight.set(door, { hangUp, sent });
    this.#send(origin, hangUp.signal).then((reply) => {
      if (!this.#inFlight.has(door)) return; // We hung up on it.
      this.#learn(door, origin, reply, performance.now() - sent);
      const isCrush = !reply.response && this.#seemsCrushed;
      if (isCrush) this.#manner.backoff.standBack();
      this.#inFlight.delete(door);
      this.#goOn(door, reply, isCrush);
    });
  }

  /** Notes what a reply says of its door. @param {Door} door @param {string} origin @param {Reply} reply @param {number} wait */
  #learn(door, origin, reply, wait) {
    const { response, problem } = reply;
    if (!response) this.#doors.failed(origin);
    if (response) {
      const [node, level] = ["Region-Node", "Region-Max-Level"].map((name) => parseInt(response.headers.get(name) ?? ""));
      const absent = response.headers.get("Region-Absent")?.split(" ").map(Number) ?? [];
      this.#doors.heard(door, origin, { node, level, absent });
      if (problem || !this.#manner.isFeed) this.#doors.release(door, origin, this.#manner.isOrder && !problem);
    } else if (door !== front && wait < queuedAfter) {
      if (wait >= Math.max(finestTime, this.#doors.medianWait)) this.#turnedAway.add(door);
      // That is more than it takes to find a crush, so the labels may be to blame.
      if (this.#failedAtOnce.add(door).size > nodesAsked) this.#doors.doubtLabels();
    }
    if (fromRegion(reply)) {
      const asked = [...this.#inFlight.keys()];
      for (const slower of asked.slice(0, asked.indexOf(door))) this.#doors.demote(slower);
      this.#doors.answered(door, wait);
    } else if (problem.code === "busy") {
      this.#doors.wasBusy(door);
    } else {
      this.#doors.demote(door);
    }
  }

  /** @param {Door} door @param {Reply} reply @param {boolean} isCrush */
  #goOn(door, reply, isCrush) {
    if (inconclusive(reply.problem)) this.#doubt = true;
    if (fromRegion(reply) || !this.#best || !fromRegion(this.#best)) this.#best = { ...reply, door };
    if (fromRegion(this.#best)) {
      clearTimeout(this.#timer);
      if (!this.#inFlight.size || !this.#manner.isOrder || speaksForAll(this.#best)) this.#end();
      return;
    }
    // Those still in flight may never reply. A node that was only busy needs no new dial.
    if (reply.response && this.#doors.isFirst(door)) this.#free.unshift(door);
    else if (this.#doors.isOpenTo(door, this.#tried)) this.#free.push(door);
    if (!isCrush && this.#leavesAtOnce(reply)) this.#hedge();
    else if (this.#inFlight.size) this.#backOff(0);
    else this.#end();
  }

  /** A dial that fails says nothing of the other nodes, and nor does a minority that is unavailable. @param {Reply} failure */
  #leavesAtOnce({ response, problem }) {
    const isLocal = !response || (problem.code === "unavailable" && ++this.#unavailable < nodesAsked);
    return isLocal && this.#nextIsUntried && !this.#manner.signal?.aborted;
  }

  #end() {
    clearTimeout(this.#timer);
    for (const { hangUp } of this.#inFlight.values()) hangUp.abort();
    const doubt = this.#doubt || this.#inFlight.size > 0;
    this.#inFlight.clear();
    if (this.#best && fromRegion(this.#best)) this.#tried.clear();
    this.#resolve({ ...this.#best, doubt });
  }
}
