// An order is on the device's disk before it is sent, and is sent as those same bytes until a node decides it. So a
// second tap, a reload, a second tab or a dead node can only ever repeat it, and the ledger applies it once.

import { signOrder } from "/lib/orders.js";
import { sleep } from "/lib/wait.js";

const keepDecided = 90 * 24 * 3600 * 1000;

// These depend on the moment, and so say nothing about an earlier attempt that went unanswered.
const passing = ["unknown_account", "not_entitled", "fenced"];

/** An entry is { id, address, bytes, about, made, state }. Its state is "unknown", then "done" or "refused" for good. */
export class Outbox extends EventTarget {
  #entries = new Map();
  #network;
  #prefix;

  /** Opens the outbox of one account's holder, and carries on with whatever was left undecided. */
  static async open(network, address) {
    const outbox = new Outbox();
    outbox.#network = network;
    outbox.#prefix = `order/${address}/`;
    for (const entry of await network.shelf.under(outbox.#prefix)) {
      const forgotten = entry.state !== "unknown" && entry.made < Date.now() - keepDecided;
      if (forgotten) await network.shelf.put(outbox.#prefix + entry.id, undefined);
      else outbox.#take(entry);
    }
    return outbox;
  }

  get(id) {
    return this.#entries.get(id);
  }

  get undecided() {
    return [...this.#entries.values()].filter((entry) => entry.state === "unknown");
  }

  get done() {
    return [...this.#entries.values()].filter((entry) => entry.state === "done");
  }

  /** Returns once the order is saved. If one with that id already is, that one stands. `about` is for the screens. */
  async give(account, id, body, about) {
    const bytes = await signOrder(account, id, body);
    const fresh = { id, address: account.address, bytes, about, made: Date.now(), state: "unknown" };
    const entry = await this.#network.shelf.update(this.#prefix + id, (saved) => saved ?? fresh);
    if (!this.#entries.has(id)) this.#take(entry, entry === fresh);
  }

  #take(entry, neverSent) {
    this.#note(entry);
    // One tab sends at a time, or `neverSent` might not be true.
    if (entry.state === "unknown") navigator.locks.request(this.#prefix + entry.id, () => this.#send(entry, neverSent));
  }

  async #send({ id }, neverSent) {
    const { shelf } = this.#network;
    let entry = await shelf.get(this.#prefix + id);
    const { region } = this.#network.locate(entry.address);
    for (let attempts = 0, doubt = !neverSent; entry.state === "unknown"; attempts++) {
      try {
        entry = { ...entry, state: "done", receipt: await region.attempt("/v1/orders", { body: entry.bytes }) };
      } catch ({ answer, code, receipt, message }) {
        if (answer === "refused" && (receipt || !doubt || !passing.includes(code))) {
          entry = { ...entry, state: "refused", code, why: message };
        } else {
          doubt ||= answer !== "busy";
          this.#note({ ...entry, why: message });
          await sleep(Math.min(100 * 1.3 ** attempts, 5000));
        }
      }
    }
    // Should this fail, the order is sent again at the next start and gets the same answer.
    await shelf.put(this.#prefix + id, entry).catch(console.warn);
    this.#note(entry);
  }

  #note(entry) {
    this.#entries.set(entry.id, entry);
    this.dispatchEvent(new Event("change"));
  }
}
