// An order is on the device's disk before it is sent, and is sent as those same bytes until a node decides it. So a
// second tap, a reload, a second tab or a dead node can only ever repeat it, and the ledger applies it once.

import { signOrder } from "/lib/orders.js";
import { declined } from "/lib/region.js";
import { sleep } from "/lib/wait.js";

const keepDecided = 90 * 24 * 3600 * 1000;

// Once a second page has taken an order up, neither knows of all the attempts at it.
const resumed = (entry) => ({ ...entry, resumed: true });

function decide(entry, reply, unanswered) {
  if (entry.state !== "unknown") return entry;
  if (!reply.answer) return { ...entry, state: "done", receipt: reply };
  const final = reply.answer === "refused" || !(unanswered || entry.resumed);
  if (final) return { ...entry, state: "refused", why: reply.message };
  return reply.code === "before_restore" ? { ...entry, state: "forgotten" } : entry;
}

/**
 * An entry is { id, address, bytes, about, made, state }. Its state is "unknown", then for good "done", "refused", or
 * "forgotten" by a region that was restored from a backup.
 */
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
      if (entry.state === "unknown") outbox.#take(await outbox.#change(entry.id, resumed));
      else if (entry.made > Date.now() - keepDecided) outbox.#take(entry);
      else await outbox.#change(entry.id, () => undefined);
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
    const entry = await this.#change(id, (saved) => (saved ? resumed(saved) : fresh));
    if (!this.#entries.has(id)) this.#take(entry);
  }

  #take(entry) {
    this.#note(entry);
    if (entry.state === "unknown") this.#send(entry);
  }

  async #send(entry) {
    const { region } = this.#network.locate(entry.address);
    for (let attempts = 0, unanswered = false; ; attempts++) {
      const reply = await region.attempt("/v1/orders", { body: entry.bytes }).catch((problem) => problem);
      if (reply.code === "before_restore") await this.#network.learnGenerations();
      unanswered ||= reply.answer === "unknown";
      if (!reply.answer || declined(reply)) {
        // Should the disk fail here, a later start sends the order again and gets the same answer.
        entry = await this.#change(entry.id, (saved = entry) => decide(saved, reply, unanswered)).catch(() =>
          decide(resumed(entry), reply),
        );
        if (entry.state !== "unknown") return this.#note(entry);
      }
      this.#note({ ...entry, why: reply.message });
      await sleep(Math.min(100 * 1.3 ** attempts, 5000));
    }
  }

  #change(id, change) {
    return this.#network.shelf.update(this.#prefix + id, change);
  }

  #note(entry) {
    this.#entries.set(entry.id, entry);
    this.dispatchEvent(new Event("change"));
  }
}
