// One attempt at an order of the outbox, and what its reply proves. A reply is a receipt or a Problem.

import { declined } from "/lib/region.js";

/**
 * Sends an entry's order or its cancellation, or only asks, according to what the outbox is `doing`. If the id has been
 * taken it fetches that receipt, which is `foreign` if our order lost to another.
 */
export async function attempt(region, key, { id, address, bytes, cancellation }, doing) {
  const ask = (path, options) => region.attempt(path, options).catch((problem) => problem);
  const lookUp = () => ask(`/v1/accounts/${address}/orders/${id}`, { key });
  if (doing === "asking") return lookUp();

  const reply = await ask("/v1/orders", { body: doing === "sending" ? bytes : cancellation });
  if (reply.code !== "id_conflict") return reply;
  const receipt = await lookUp();
  return receipt.id ? { ...receipt, foreign: doing === "sending" } : reply;
}

/** Whether, after this reply, something under the order's id may have been carried out unknown to us. */
export const leavesDoubt = (reply) => reply.answer === "unknown" || reply.code === "id_conflict";

/** What a reply adds to an undecided entry. Only a receipt speaks for attempts other than its own. */
export function outcome(reply, inDoubt) {
  const receipt = reply instanceof Error ? reply.receipt : reply;
  const why = reply.message;
  if (receipt?.id) return { state: receipt.refusal ? "refused" : "done", receipt, why };
  if (declined(reply) && !inDoubt) return { state: "declined", why };
  if (reply.code === "before_restore") return { state: "forgotten" };
  return { why: reply.code === "not_found" ? "It has not been decided." : why };
}
