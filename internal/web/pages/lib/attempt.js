// One attempt at an order of the outbox, and what its reply proves. A reply is a receipt or a Problem.

import { declined } from "/lib/region.js";

/**
 * Sends an entry's order or its cancellation, or only asks, according to what the outbox is `doing`. If the id has been
 * taken it fetches that receipt, which is `foreign` if our order lost to another.
 */
export async function attempt(region, key, { id, address, bytes, cancellation, about }, doing, backoff) {
  const ask = (path, options) => region.attempt(path, { ...options, backoff }).catch((problem) => problem);
  const lookUp = () => ask(`/v1/accounts/${address}/orders/${id}`, { key });
  const send = (body) => ask("/v1/orders", { body });
  // A sale's id is shared with the member's other devices, and one that was refused may have paid under the next. The id
  // is used up, so it is safe to send our order and see whether the refusal was ours.
  async function attribute(receipt) {
    if (!receipt.refusal || !about.sale) return receipt;
    const reply = await send(bytes);
    return reply.code === "id_conflict" ? { ...receipt, foreign: true } : reply;
  }
  if (doing === "asking") return attribute(await lookUp());

  const reply = await send(doing === "sending" ? bytes : cancellation);
  if (reply.code !== "id_conflict") return reply;
  const receipt = await lookUp();
  if (!receipt.id) return reply;
  return doing === "sending" ? { ...receipt, foreign: true } : attribute(receipt);
}

/** Whether, after this reply, something under the order's id may have been carried out unknown to us. */
export const leavesDoubt = (reply) => reply.doubt || reply.answer === "unknown" || reply.code === "id_conflict";

/** What a reply adds to an undecided entry. Only a receipt speaks for attempts other than its own. */
export function outcome(reply, inDoubt) {
  const receipt = reply instanceof Error ? reply.receipt : reply;
  const why = reply.message;
  if (receipt?.id) return { state: receipt.refusal ? "refused" : "done", receipt, why };
  if (declined(reply) && !inDoubt) return { state: "declined", why };
  if (reply.code === "before_restore") return { state: "forgotten" };
  return { why: reply.code === "not_found" ? "It has not been decided." : why };
}
