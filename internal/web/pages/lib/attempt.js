// One attempt at an order of the outbox, and what its reply proves. A reply is a receipt or a Problem.

import { longExpired, pay, signerOf, signOrder } from "/lib/orders.js";
import { declined, inconclusive } from "/lib/problem.js";
import { t } from "/lib/words.js";

/**
 * Sends an entry's order or its cancellation, or only asks, according to what the outbox is `doing`. If the id has been
 * taken it fetches that receipt, which is `foreign` if our order lost to another. The options are a Region's.
 */
export async function attempt(account, { id, address, bytes, cancellation, generation }, doing, options) {
  const { region, key } = account;
  const ask = (path, request) => region.attempt(path, { ...request, ...options }).catch((problem) => problem);
  const lookUp = () => ask(`/v1/accounts/${address}/orders/${id}`, { key });
  // The pass is only for the receipt's balance. It may travel in the URL, where an officer's must not.
  const send = (body) => ask("/v1/orders", { body, key: account.number ? key : undefined });
  if (doing === "asking") return lookUp();

  let reply = await send(doing === "sending" ? bytes : cancellation);
  // The key that signed it may have been revoked since. Any expired order by the device's present key takes the id as well.
  if (reply.code === "not_entitled" && signerOf(bytes) !== key.id)
    reply = await send(await signOrder({ ...account, region: { ...region, generation } }, id, pay(account, 1), longExpired));
  // A purse that has been replaced takes no order. From level 3 the new one shares its ids, and can use this one up for both.
  const successor = reply.code === "not_entitled" && doing === "cancelling" && (await successorOf(address, (path) => ask(path, { key })));
  if (successor instanceof Error) return successor;
  if (successor) {
    const purse = { ...account, number: successor, region: { ...region, generation } };
    reply = await send(await signOrder(purse, id, pay(purse, 1), longExpired));
  }
  if (!["id_conflict", "not_entitled"].includes(reply.code)) return reply;
  const receipt = await lookUp();
  if (!receipt.id) return reply;
  return doing === "sending" ? { ...receipt, foreign: true } : receipt;
}

/**
 * Returns the number of the purse that has replaced one, if they share their ids, or the problem if the region cannot say now.
 *
 * @param {string} address
 * @param {(path: string) => Promise<any>} read
 */
async function successorOf(address, read) {
  const old = await read(`/v1/accounts/${address}`);
  const found = old.home ? await read(`/v1/accounts?home=${old.home}`) : undefined;
  const present = found?.addresses?.[0];
  return [old, found].find(inconclusive) ?? (present && present !== address && Number(present.split("-")[1]));
}

/** Whether, after this reply, something under the order's id may have been carried out unknown to us. */
export const leavesDoubt = (reply) => reply.doubt || inconclusive(reply) || reply.code === "id_conflict" || reply.corrected;

/** What a reply adds to an undecided entry. Only a receipt speaks for attempts other than its own. */
export function outcome(reply, inDoubt) {
  const receipt = reply instanceof Error ? reply.receipt : reply;
  const why = reply.message;
  if (receipt?.id) return { state: receipt.refusal ? "refused" : "done", receipt, why };
  if (declined(reply) && !inDoubt) return { state: "declined", why, code: reply.code };
  if (reply.code === "before_restore") return { state: "forgotten" };
  if (reply.code === "not_copied") return { why, applied: true };
  return { why: reply.code === "not_found" ? t("It has not been decided.") : why };
}
