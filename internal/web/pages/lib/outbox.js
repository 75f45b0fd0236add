// An order is on the device's disk before it is sent, and is only ever repeated under the same id, which the ledger
// decides once. So a second tap, a reload, a second tab or a dead node cannot make it happen twice.
//
// Nor may it happen by surprise. It expires soon, and is sent only while the member watches it. At other times the
// device just asks what became of it. To call it off, the device sends a cancellation: the same order under the same id,
// but long expired. Whichever of the two reaches the ledger first takes the id, and the receipt says which did. So it
// is always the region that says an order failed, and never a clock.
//
// A saved receipt is only a memory, which a restore can make untrue. A screen `recheck`s one before it repeats it.

import { attempt, leavesDoubt, outcome } from "/lib/attempt.js";
import { Backoff } from "/lib/backoff.js";
import { longExpired, signOrder } from "/lib/orders.js";
import { declined, patience } from "/lib/region.js";
import { saleOfFirstRelease } from "/lib/sale-digest.js";
import { sleep } from "/lib/wait.js";

// Long enough to ride out a change of leader on a bad network, and short enough that the buyer is still at the stall.
const orderLife = 2 * 60 * 1000;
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
 *     "lost"               if it was done, and the restored region has no such order, which frees the id
 *
 * An "unknown" one is `applied` once the region has said that it only awaits the backup follower. It cannot then be called off.
 */
export class Outbox extends EventTarget {
  #entries = new Map();
  /** For each order that is being sent, the AbortController that stops it. */
  #sending = new Map();
  #pursued = new Set();
  #heard = new Set();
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
      if (entry.state === "unknown") await outbox.#change(entry.id, resumed);
      else if (entry.about.removes || entry.made > Date.now() - keepDecided) outbox.#note(entry);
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

  /** The entries for a sale as they are on the disk, with those that other tabs have made since this one opened. */
  async savedFor(sale) {
    const entries = await this.#network.shelf.under(this.#prefix);
    for (const { about } of entries) about.sale ??= await saleOfFirstRelease(this.#network, about);
    return entries.filter(({ about }) => about.sale === sale);
  }

  /**
   * Saves an order, unless the signal aborts first, and returns the id to follow. If an order with that id or for that
   * `sale` stands already, it is that one's. The rest of `about` is for the screens, except that an order which is `lasting`
   * never expires and is sent from any screen, and that one with a region's `pin` is signed for that generation alone.
   * One that `removes` a key is kept for good. A sale is paid `despite` the order of that id, whose money has come back.
   * One that lasts `until` a time, in an `era`, is for a till to send. It needs no network, and the device only asks after it.
   */
  async give(account, id, body, about, signal) {
    const notAfter = about.lasting ? 0 : (about.until ?? (await account.region.time()) + orderLife);
    const era = about.lasting ? 0 : (about.era ?? (await account.region.era()));
    if (!about.lasting && !about.until) await this.#network.mustAgreeWith(account.region);
    async function sign() {
      const region = { ...account.region, ...about.pin }; // A new charter must not come between the two signatures.
      return {
        bytes: await signOrder({ ...account, region }, id, body, notAfter, era),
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
    const isRival = (other) => other.id !== id && other.id !== about.despite && stands(other);
    const rival = about.sale && (await this.savedFor(about.sale)).find(isRival);
    signal.throwIfAborted();
    if (rival) return this.#change(rival.id, resumed).then(() => rival.id);
    const entry = await this.#network.shelf.update(this.#prefix + id, (saved) => (stands(saved) ? resumed(saved) : fresh));
    if (!signal.aborted && !about.until) this.#startSending(id);
    this.#takeUp(entry, about.pin ? undefined : sign);
    return id;
  }

  #takeUp(entry, sign) {
    if (!this.#pursued.has(entry.id)) this.#pursue(entry, sign);
  }

  /** Sends an order until the signal aborts. No copy leaves the device after that. */
  send(id, signal) {
    this.#startSending(id);
    signal.addEventListener("abort", () => {
      this.#sending.get(id)?.abort();
      this.#sending.delete(id);
    });
    this.#interrupts.get(id)?.();
  }

  #startSending(id) {
    if (!this.#sending.has(id)) this.#sending.set(id, new AbortController());
  }

  /** Whether this page has had an order's ending from the region, and not only from the disk. */
  hasHeard(id) {
    return this.#heard.has(id);
  }

  /** Takes up what another tab has done with an id that this page has not used, or left free. */
  async reread(id) {
    const saved = await this.#network.shelf.get(this.#prefix + id);
    if (!saved || saved.made === this.get(id)?.made) return;
    await this.#change(id, (entry) => (entry.state === "unknown" ? resumed(entry) : entry));
  }

  /** Asks whether the region still has an order that was done, or has a lost one again from a later backup. Throws if that cannot be learned. */
  async recheck(id) {
    const { address, receipt, state } = this.get(id);
    const reply = await attempt(this.#account(address), this.get(id), "asking");
    if (!reply.id && reply.code !== "not_found") throw reply;
    this.#heard.add(id);
    const isDone = reply.id && !reply.refusal;
    if (state === "lost")
      return this.#change(id, (saved) => (isDone && saved.state === "lost" ? { ...saved, state: "done", receipt: reply, seen: false } : saved));
    if (isDone) return void this.#note(this.get(id));
    // What had left for another island may have arrived there all the same.
    const ending = { state: receipt.export ? "forgotten" : "lost", receipt: undefined, seen: false };
    await this.#change(id, (saved) => (saved.receipt?.time === receipt.time ? { ...saved, ...ending } : saved));
  }

  #account(address) {
    return { ...this.#network.locate(address), key: this.#key };
  }

  /** What the device is doing about an undecided order: "sending", "cancelling" or "asking". */
  doing(id) {
    const { calledOff, notAfter } = this.get(id);
    if (!notAfter) return "sending";
    if (calledOff) return "cancelling";
    return this.#sending.has(id) ? "sending" : "asking";
  }

  /** Records that somebody else may send the order. From then on only a receipt can end it. */
  handOver(id) {
    return this.#change(id, resumed);
  }

  async callOff(id) {
    await this.#change(id, (entry) => ({ ...entry, calledOff: true }));
    this.#interrupts.get(id)?.();
  }

  /** Records that the member has been shown how an order ended. */
  markSeen(id) {
    return this.#change(id, (entry) => (entry.state === "unknown" ? entry : { ...entry, seen: true }));
  }

  /** Follows an order until it is decided. Only the page that gave it can `sign` it again. */
  async #pursue(entry, sign) {
    const { id } = entry;
    const account = this.#account(entry.address);
    const { region } = account;
    let inDoubt = false; // whether an attempt other than the latest may have been carried out
    let backoff = new Backoff();
    this.#pursued.add(id);
    this.#note(entry);
    while (this.get(id).state === "unknown") {
      // Once overdue it stays called off, though the region's time may step back.
      const overdue = entry.notAfter && region.clock.now() > entry.notAfter;
      // Only the old machines of a restored region could still carry out an order of theirs.
      const isForOldMachines = entry.notAfter && (this.get(id).generation ?? 0) < region.restores.begun(region);
      if ((overdue || isForOldMachines) && !this.get(id).calledOff) await this.callOff(id).catch(console.warn);
      const doing = this.doing(id);
      const signal = doing === "sending" && entry.notAfter ? this.#sending.get(id).signal : undefined;
      const slow = setTimeout(() => this.#noteSilence(id, region), patience);
      const reply = await attempt(account, this.get(id), doing, { backoff, signal }).finally(() => clearTimeout(slow));
      if (reply.id) this.#heard.add(id);
      inDoubt ||= doing !== "sending" || leavesDoubt(reply);
      const turnedAway = declined(reply) && !reply.receipt && !inDoubt;
      if (turnedAway || reply.code === "before_restore") await region.learnCharter();
      const outdated = turnedAway && region.generation !== this.get(id).generation;
      await this.#record(id, reply, inDoubt, outdated && (await sign?.()));
      if (this.get(id).state === "unknown" && this.doing(id) === doing) await this.#pause(id, backoff.after(reply));
      if (this.doing(id) !== doing) backoff = new Backoff();
    }
    this.#pursued.delete(id);
    this.#sending.delete(id);
  }

  /** An attempt waits out a stall, and its member is told meanwhile. */
  #noteSilence(id, region) {
    if (this.get(id)?.state === "unknown") this.#note({ ...this.get(id), why: region.silence().message });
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

  /** What is on the disk may be undecided even if this page's copy is not, since another tab can use a free id again. */
  async #change(id, change) {
    const entry = await this.#network.shelf.update(this.#prefix + id, (saved = this.get(id)) => change(saved));
    this.#note(entry);
    if (entry.state === "unknown") this.#takeUp(entry);
  }

  #note(entry) {
    this.#entries.set(entry.id, entry);
    this.dispatchEvent(new Event("change"));
  }
}
