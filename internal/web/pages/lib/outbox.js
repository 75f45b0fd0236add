// An order is on the device's disk before it is sent, and is only ever repeated under the same id, which the ledger
// decides once. So a second tap, a reload, a second tab or a dead node cannot make it happen twice.
//
// Nor may it happen by surprise. It expires soon, and is sent only while the member watches it. At other times the
// device just asks what became of it. To call it off, the device sends a cancellation: the same order under the same id,
// but long expired. Whichever of the two reaches the ledger first takes the id, and the receipt says which did. So it
// is always the region that says an order failed, and never a clock.

import { attempt, leavesDoubt, outcome } from "/lib/attempt.js";
import { Backoff } from "/lib/backoff.js";
import { signOrder } from "/lib/orders.js";
import { declined } from "/lib/region.js";
import { sleep } from "/lib/wait.js";

// Long enough to ride out a change of leader on a bad network, and short enough that the buyer is still at the stall.
const orderLife = 2 * 60 * 1000;
const longExpired = 1;
const keepDecided = 90 * 24 * 3600 * 1000;

// Once a second page has taken an order up, neither knows of all the attempts at it.
const resumed = (entry) => ({ ...entry, resumed: true });

/** Whether the ledger has used the entry's id up without carrying anything out. */
export const usedUp = (entry) => Boolean(entry?.receipt?.refusal);

/** Whether the entry has been carried out, or may have been. */
export const stands = (entry) => ["unknown", "done", "forgotten"].includes(entry?.state);

/**
 * An entry is { id, address, bytes, cancellation, notAfter, about, made, state }. Its state is "unknown", and then
 *
 *     "done" or "refused"  with the ledger's receipt
 *     "declined"           if its only attempt was turned away, which leaves the id free
 *     "forgotten"          if the region was restored from a backup, and cannot say
 */
export class Outbox extends EventTarget {
  #entries = new Map();
  #sending = new Set();
  #interrupts = new Map();
  #network;
  #key;
  #prefix;

  /** Opens the outbox of one account's holder, and asks after whatever was left undecided. */
  static async open(network, { key, address }) {
    const outbox = new Outbox();
    outbox.#network = network;
    outbox.#key = key;
    outbox.#prefix = `order/${address}/`;
    for (const entry of await network.shelf.under(outbox.#prefix)) {
      if (entry.state === "unknown") outbox.#pursue(await outbox.#change(entry.id, resumed));
      else if (entry.made > Date.now() - keepDecided) outbox.#note(entry);
      else await network.shelf.put(outbox.#prefix + entry.id, undefined);
    }
    return outbox;
  }

  get(id) {
    return this.#entries.get(id);
  }

  get entries() {
    return [...this.#entries.values()];
  }

  /** The entries as they are on the disk, with those that other tabs have made since this one opened. */
  saved() {
    return this.#network.shelf.under(this.#prefix);
  }

  /**
   * Returns once the order is saved. If one with that id already is, that one stands. `about` is for the screens, except
   * that an order which is `lasting` never expires and is sent from any screen, and that one with a region's `pin` is
   * signed for that generation alone.
   */
  async give(account, id, body, about) {
    const notAfter = about.lasting ? 0 : (await account.region.time()) + orderLife;
    async function sign() {
      const region = { ...account.region, ...about.pin }; // A new charter must not come between the two signatures.
      return {
        bytes: await signOrder({ ...account, region }, id, body, notAfter),
        cancellation: await signOrder({ ...account, region }, id, body, longExpired),
        generation: region.generation,
      };
    }
    const fresh = {
      id,
      address: account.address,
      notAfter,
      about,
      made: Date.now(),
      state: "unknown",
      ...(await sign()),
    };
    const entry = await this.#network.shelf.update(this.#prefix + id, (saved) =>
      saved && saved.state !== "declined" ? resumed(saved) : fresh,
    );
    this.#sending.add(id);
    if (this.get(id)?.state !== "unknown") this.#pursue(entry, about.pin ? undefined : sign);
  }

  /** Sends an order until the signal aborts. */
  send(id, signal) {
    this.#sending.add(id);
    signal.addEventListener("abort", () => this.#sending.delete(id));
    this.#interrupts.get(id)?.();
  }

  /** What the device is doing about an undecided order: "sending", "cancelling" or "asking". */
  doing(id) {
    const { calledOff, notAfter } = this.get(id);
    if (!notAfter) return "sending";
    if (calledOff) return "cancelling";
    return this.#sending.has(id) ? "sending" : "asking";
  }

  async callOff(id) {
    await this.#change(id, (entry) => ({ ...entry, calledOff: true }));
    this.#interrupts.get(id)?.();
  }

  /** Records that the member has been shown how an order ended. */
  markSeen(id) {
    return this.#change(id, (entry) => ({ ...entry, seen: true }));
  }

  /** Follows an order until it is decided. Only the page that gave it can `sign` it again. */
  async #pursue(entry, sign) {
    const { id } = entry;
    const { region } = this.#network.locate(entry.address);
    let inDoubt = false; // whether an attempt other than the latest may have been carried out
    let backoff = new Backoff();
    this.#note(entry);
    while (this.get(id).state === "unknown") {
      // Once overdue it stays called off, though the region's time may step back.
      const overdue = entry.notAfter && region.clock.now() > entry.notAfter;
      if (overdue && !this.get(id).calledOff) await this.callOff(id).catch(console.warn);
      const doing = this.doing(id);
      const reply = await attempt(region, this.#key, this.get(id), doing, backoff);
      inDoubt ||= doing !== "sending" || leavesDoubt(reply);
      const turnedAway = declined(reply) && !reply.receipt && !inDoubt;
      if (turnedAway || reply.code === "before_restore") await region.learnCharter();
      const outdated = turnedAway && region.generation !== this.get(id).generation;
      await this.#record(id, reply, inDoubt, outdated && (await sign?.()));
      if (this.get(id).state === "unknown" && this.doing(id) === doing) await this.#pause(id, backoff.after(reply));
      if (this.doing(id) !== doing) backoff = new Backoff();
    }
  }

  /** Saves what a reply says of an order. If it was certainly not carried out, a new signature may take its place. */
  async #record(id, reply, inDoubt, signedAgain) {
    function change(saved) {
      if (saved.state !== "unknown") return saved;
      if (inDoubt || saved.resumed) return { ...saved, ...outcome(reply, true) };
      return { ...saved, ...(signedAgain || outcome(reply, false)) };
    }
    // Should the disk fail here, a later start asks again and gets the same answer.
    await this.#change(id, change).catch(() => this.#note(change(resumed(this.get(id)))));
  }

  #pause(id, milliseconds) {
    const interrupted = new Promise((resolve) => this.#interrupts.set(id, resolve));
    return Promise.race([interrupted, sleep(milliseconds)]);
  }

  async #change(id, change) {
    return this.#note(await this.#network.shelf.update(this.#prefix + id, (saved = this.get(id)) => change(saved)));
  }

  #note(entry) {
    this.#entries.set(entry.id, entry);
    this.dispatchEvent(new Event("change"));
    return entry;
  }
}
