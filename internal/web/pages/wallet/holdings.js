// @ts-check

import { poll } from "/lib/wait.js";
import { isDisowned, isNamedByHome, lookForRetirement, replacedPurse } from "/wallet/anchors.js";
import { recalledAt } from "/wallet/purse-words.js";
import { whereabouts } from "/wallet/whereabouts.js";

const lookEvery = 3000;

/** @typedef {import("/wallet/moves.js").Move} Move */
/** @typedef {import("/wallet/whereabouts.js").Export} Export */

/**
 * @typedef {object} PurseWatch
 * @property {any} region
 * @property {any} [account] undefined until this device has found the purse
 * @property {import("/wallet/anchors.js").Replaced} [replaced]
 * @property {"looking" | "live" | "absent" | "forbidden" | "in_doubt" | "disowned" | "unreachable"} contact
 */

/** All that a member has, on every island, kept up to date until the signal aborts. */
export class Holdings extends EventTarget {
  /** @type {Map<string, PurseWatch>} */
  #watches = new Map();
  #wallet;
  #signal;

  /**
   * @param {any} wallet
   * @param {AbortSignal} signal
   */
  constructor(wallet, signal) {
    super();
    this.#wallet = wallet;
    this.#signal = signal;
    this.#listenTo(wallet.home, wallet.home.moves, wallet.outbox);
    wallet.home.watch(signal);
  }

  /** @returns {PurseWatch[]} */
  get purses() {
    return this.#wallet.purseRegions.map((/** @type {any} */ region) => this.purseIn(region));
  }

  /** @param {any} region */
  purseIn(region) {
    let watch = this.#watches.get(region.name);
    if (!watch) {
      watch = { region, contact: "looking" };
      this.#watches.set(region.name, watch);
      this.#keepLooking(watch);
    }
    return watch;
  }

  get sums() {
    const { home } = this.#wallet;
    const watches = new Set([...this.purses, ...this.#watches.values()]);
    const atHome = this.#reading({ region: home.region, account: home, contact: home.contact });
    return whereabouts(atHome, [...watches].map((watch) => this.#reading(watch)));
  }

  /**
   * @param {PurseWatch} watch
   * @returns {import("/wallet/whereabouts.js").Reading}
   */
  #reading({ region, account: found, contact }) {
    const account = contact === "disowned" ? undefined : found;
    const known = account?.balance(this.#wallet.outbox);
    return {
      region: region.name,
      address: account?.address,
      balance: known?.balance,
      time: contact === "live" ? region.clock.now() - 2 * lookEvery : (known?.time ?? 0),
      isLive: contact === "live",
      isNewest: Boolean(account?.summary) && isNamedByHome(this.#wallet.home, account),
      isExact: Boolean(account?.moves.isLevel && !known?.id), // A receipt has an id, and says nothing of moves.
      moves: account?.moves.all ?? [],
      recalled: recalledAt(this.#wallet, region),
      // A device that has been removed will never hear that they arrived.
      pending: account && !account.removed ? this.#pendingOf(account) : [],
    };
  }

  /**
   * The summary may be older than the account's lines, and than this device's receipts.
   *
   * @param {any} account
   * @returns {Export[]}
   */
  #pendingOf({ address, summary, lines, moves, contact }) {
    const { outbox, network } = this.#wallet;
    /** @type {Map<string, Export>} */
    const pending = new Map();
    for (const { receipt, about, ...entry } of outbox.entries) {
      if (contact === "live" || entry.address !== address || !receipt?.export || !(receipt.time > summary?.seen)) continue;
      const { name } = network.region(Number(receipt.export.split("-")[1]));
      pending.set(receipt.export, { id: receipt.export, region: name, amount: about.cost ?? about.amount ?? summary.balance, state: "pending" });
    }
    for (const move of moves.all) {
      if (move.state === "pending" && (move.wasListed || move.seq > summary.seq)) pending.set(move.id, move);
      else pending.delete(move.id);
    }
    for (const sent of summary?.pending ?? []) pending.set(sent.id, sent);
    for (const line of lines) if (line.kind === "returned") pending.delete(line.export);
    return [...pending.values()];
  }

  /** Only the purse's own region knows what is left in it, and whether it can be spent. @param {PurseWatch} watch */
  async #keepLooking(watch) {
    /** @type {ReturnType<typeof setTimeout> | undefined} */
    let lapse;
    /** @param {PurseWatch["contact"]} contact */
    const learn = (contact) => {
      watch.contact = contact;
      // A request can hang for far longer than its last answer stays true.
      clearTimeout(lapse);
      if (contact !== "unreachable") lapse = setTimeout(() => learn("unreachable"), 2 * lookEvery);
      if (watch.account) this.#listenTo(watch.account, watch.account.moves);
      this.#changed();
    };
    watch.account = await this.#wallet.knownPurse(watch.region);
    watch.replaced = await replacedPurse(this.#wallet, watch.region);
    learn("looking");
    // That there is no purse is stale news once home has heard that a load arrived.
    const { moves } = this.#wallet.home;
    const lastArrival = () => moves.all.findLast((/** @type {Move} */ move) => move.state === "imported");
    /** @type {Move | undefined} */
    let knownWhenAsked;
    const doubtAbsence = () => watch.contact === "absent" && lastArrival() !== knownWhenAsked && learn("looking");
    moves.addEventListener("change", doubtAbsence, { signal: this.#signal });
    poll(this.#signal, lookEvery, async () => {
      knownWhenAsked = lastArrival();
      lookForRetirement(this.#wallet.home, watch.region);
      try {
        const account = await this.#wallet.purse(watch.region);
        watch.replaced = await replacedPurse(this.#wallet, watch.region);
        const isAnother = account?.address !== watch.account?.address;
        watch.account = account;
        if (isAnother) learn("looking"); // Its contact was the old one's.
        await watch.account?.refresh();
        if (!watch.account) learn("absent");
        else learn((await isDisowned(this.#wallet.home, watch.account)) ? "disowned" : "live");
      } catch (problem) {
        const { code } = /** @type {{ code?: string }} */ (problem);
        learn(code === "forbidden" || code === "in_doubt" ? code : "unreachable");
      }
    });
  }

  /** @param {EventTarget[]} sources */
  #listenTo(...sources) {
    for (const source of sources) source.addEventListener("change", this.#changed, { signal: this.#signal });
  }

  #changed = () => void this.dispatchEvent(new Event("change"));
}
