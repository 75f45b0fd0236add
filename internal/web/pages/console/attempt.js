// @ts-check
// One press of a button that spends. Until the ledger has decided its orders, the only way on is to send those very
// orders again, so a lost answer can never become a second payment.

import { sendAll } from "/console/spending.js";
import { h } from "/lib/dom.js";
import { form, note } from "/lib/parts.js";

/**
 * @typedef {object} Screen
 * @property {(refusal?: Error) => unknown} finish once every order is carried out, or one is refused for good
 * @property {(notice: Element) => void} hold puts the notice in place of all else that could spend
 * @property {(done: number) => void} [progress]
 */

/** A region that waits to be reconciled says so only of an order that it has not decided. @param {{ code?: string }} problem */
const advice = ({ code }) =>
  `${code === "unreconciled" ? "It has not been carried out so far." : "It may have been carried out, so do not enter it anew."} The ledger takes this order only once, however often it is sent.`;

/**
 * Signs the parts and sends them in turn. Only a receipt decides an order: any other answer may be about one copy of several.
 *
 * @param {import("/console/spending.js").Signer} signer
 * @param {import("/console/spending.js").Part[]} parts
 * @param {Screen} screen
 */
export function attempt(signer, parts, { finish, hold, progress }) {
  let done = 0;
  /** @type {Uint8Array[]} */
  const signed = [];
  async function goOn() {
    while (done < parts.length) {
      const [problem] = await sendAll(signer.network, signer.key, [parts[done]], async ({ id, body }) => (signed[done] ??= await signer.sign(id, body)));
      if (problem?.receipt) return finish(problem);
      if (problem) return hold(h("div.stack", { role: "status" }, note("bad", `${problem.message} ${advice(problem)}`), form(goOn, h("button", "Send the same order again"))));
      done++;
      progress?.(done);
    }
    return finish();
  }
  return goOn();
}
