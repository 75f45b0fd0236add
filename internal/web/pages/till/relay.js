import { Backoff } from "/lib/backoff.js";
import { readCode } from "/lib/code.js";
import { t } from "/lib/language.js";
import * as money from "/lib/money.js";
import { declined } from "/lib/region.js";
import { saleOf } from "/lib/short-code.js";
import { sleep } from "/lib/wait.js";

/** Sends the order that a buyer shows for one sale, until the region answers or the sale's screen is left. */
export class Relay extends EventTarget {
  /**
   * "idle", or for the last order scanned:
   *
   *     "sending"            until the region answers. No other order is taken meanwhile, or two could pay
   *     "paid" or "refused"  with the ledger's receipt
   *     "declined"           if it was turned away with no receipt, which does not speak for earlier attempts
   */
  state = "idle";
  receipt;
  why;
  #account;
  #sale;
  #signal;

  /** `sale` is { amount, memo }. An order that was in doubt when the page was last closed is sent again. */
  constructor(account, sale, signal) {
    super();
    this.#account = account;
    this.#sale = sale;
    this.#signal = signal;
    const kept = sessionStorage.getItem(this.#keptAs);
    if (kept) this.take(kept);
  }

  get #keptAs() {
    return `code/${this.#account.address}/${this.#sale.amount}/${this.#sale.memo}`;
  }

  /** Throws, and sends nothing, unless the code pays exactly this sale. */
  take(code) {
    if (["sending", "paid"].includes(this.state)) return;
    const order = readCode(code);
    const mismatch = this.#mismatch(order);
    if (mismatch) throw new Error(t`${mismatch} It was not sent.`);
    sessionStorage.setItem(this.#keptAs, code);
    this.#become("sending");
    this.#send(order.bytes);
  }

  #mismatch({ network, region, account, to, amount, memo }) {
    const stall = this.#account;
    if (network !== stall.region.networkID || to.region !== stall.region.id || to.number !== stall.number)
      return t`That code pays someone else.`;
    if (amount !== this.#sale.amount)
      return Number.isSafeInteger(amount)
        ? t`That code is for ${money.format(amount)}.`
        : t`That code is for another amount.`;
    if (saleOf(memo) !== saleOf(this.#sale.memo)) return t`That code is for another sale.`;
    if (region !== stall.region.id) return t`That code pays from another island, so its money would not be here yet.`;
    if (account === stall.number) return t`That code is from this stall's own account.`;
    return undefined;
  }

  async #send(body) {
    const backoff = new Backoff();
    while (!this.#signal.aborted) {
      const reply = await this.#account.region.attempt("/v1/orders", { body, backoff }).catch((problem) => problem);
      this.#hear(reply);
      if (this.state !== "sending") return sessionStorage.removeItem(this.#keptAs);
      await sleep(backoff.after(reply));
    }
  }

  #hear(reply) {
    const receipt = reply instanceof Error ? reply.receipt : reply;
    if (receipt?.id) this.#become(receipt.refusal ? "refused" : "paid", reply.message, receipt);
    else if (reply.code === "id_conflict")
      this.#become("declined", t`The buyer called it off, or used another device.`);
    else this.#become(declined(reply) ? "declined" : "sending", reply.message ?? t`The answer was not a receipt.`);
  }

  #become(state, why, receipt) {
    Object.assign(this, { state, why, receipt });
    this.dispatchEvent(new Event("change"));
  }
}
