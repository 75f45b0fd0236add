import { poll } from "/lib/wait.js";

export const samplesKept = 120;
const staleAfter = 4000;
const auditEvery = 3000;

/** Asks every node for its status once a second. Each knows its own alarms and latency, and only the leader the links. */
export class Watch extends EventTarget {
  /** The best informed status so far, and the audit. */
  status;
  report;
  /** True if the nodes answer, but no longer tell this key more than they tell anyone. */
  dismissed = false;
  /** { rate, p99 } for each second, with gaps where there was no answer. */
  samples = [];
  /** How many imports were decided when the present backlog was first seen. */
  floodStart;
  #heard = new Map();
  #began = performance.now();
  #audited;

  constructor(network, key, signal) {
    super();
    this.network = network;
    const region = network.here;
    for (const door of region.doors) {
      poll(signal, 1000, async () => {
        const status = await region.attempt("/v1/status", { key, door });
        // The public status has no alarms, which is not to say that there are none.
        this.dismissed = !status.nodes;
        if (this.dismissed) return;
        this.#heard.set(status.node, { status, at: performance.now() });
        if (!this.status) this.#digest();
      });
    }
    poll(signal, auditEvery, async () => {
      this.report = await region.ask("/v1/audit", { key });
      this.#audited = performance.now();
    });
    poll(signal, 1000, async () => {
      this.#sample();
      this.#digest();
    });
  }

  /** The statuses of the nodes that are answering. */
  get answering() {
    return [...this.#heard.values()]
      .filter(({ at }) => at > performance.now() - staleAfter)
      .map(({ status }) => status)
      .sort((a, b) => a.node - b.node);
  }

  get silent() {
    return !this.answering.length && performance.now() - this.#began > staleAfter;
  }

  /** Whether the status is fresh, and from a node in touch with its region. Good news needs that. */
  get current() {
    return this.answering.includes(this.status) && this.status.ready;
  }

  get auditIsCurrent() {
    return this.current && performance.now() - this.#audited < auditEvery + 2 * staleAfter;
  }

  /** True if there is a leader, and the status is not its own. */
  get secondHand() {
    return this.status.leader !== 0 && this.status.leader !== this.status.node;
  }

  /** Each other region, with how its link stands and the value in flight either way. What is `inbound` is as of when it last `stated` it. */
  get peers() {
    const { here, regions } = this.network;
    const flight = (from, to) =>
      this.report?.flights?.find(({ source, destination }) => source === from.id && destination === to.id)?.value ?? 0;
    return regions
      .filter((region) => region !== here)
      .map((region) => {
        const peer = {
          pending: 0,
          pending_amount: 0,
          known: 0,
          decided: 0,
          ...this.status.peers?.find(({ id }) => id === region.id),
        };
        const state = this.#linkState(peer);
        const inbound = Math.max(0, flight(region, here));
        const stated = this.report?.regions.find(({ id, missing }) => id === region.id && !missing)?.made;
        return { ...peer, title: region.title, name: region.name, state, inbound, stated };
      });
  }

  #linkState({ halted, linked, idle }) {
    if (halted) return "halted";
    if (!this.current) return "unknown";
    if (linked) return "linked";
    if (idle) return "idle";
    return this.secondHand ? "unknown" : "apart";
  }

  /** Exports to this region that are known of, and not yet decided. */
  get backlog() {
    const total = (name) => this.peers.reduce((sum, peer) => sum + (peer[name] ?? 0), 0);
    return { decided: total("decided"), held: total("held"), left: total("known") - total("decided") };
  }

  #sample() {
    // A node that is catching up counts old payments as new, so only the best informed one's rate is the region's.
    const [rate, p99] = [
      this.status?.payments_per_second ?? 0,
      Math.max(0, ...this.answering.map(({ p99_ms = 0 }) => p99_ms)),
    ];
    const sample = this.answering.length ? { rate, p99: p99 || undefined } : {};
    this.samples = [...this.samples.slice(1 - samplesKept), sample];
  }

  #digest() {
    const rank = ({ ready, term = 0, node, leader }) => (ready ? 2 * term + (node === leader) : -1);
    this.status = this.answering.sort((a, b) => rank(b) - rank(a))[0] ?? this.status;
    if (this.status) this.floodStart = this.backlog.left ? (this.floodStart ?? this.backlog.decided) : undefined;
    this.dispatchEvent(new Event("change"));
  }
}
