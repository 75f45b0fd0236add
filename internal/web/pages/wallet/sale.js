// A till's code is paid once, because every device derives the same order id from it, and the ledger decides each of an
// account's ids once. Ids belong to an account, so no stranger can use one up. An id is a digest of all that makes the
// till say "Paid", so no other code can borrow it.

import { sha256, toHex, utf8 } from "/lib/bytes.js";
import { h, live } from "/lib/dom.js";
import * as money from "/lib/money.js";
import { longExpired, pay, signOrder } from "/lib/orders.js";
import { stands } from "/lib/outbox.js";
import { note } from "/lib/parts.js";
import { givesBack, readLines, sum } from "/lib/period.js";
import { moment, t } from "/lib/words.js";

// A refusal uses an id up, and the member may come back with more money, so each account has a sequence of ids for a
// sale. A device moves to the next only on the ledger's receipt for a refusal. So at most one of them is ever paid.
// All of them begin alike, by which the payee's ledger knows a second payment of the sale from the member's other account.
async function nthID(account, sale, n) {
  const own = await sha256(JSON.stringify([sale, account.address, n]));
  return toHex(utf8("sale")) + sale.slice(0, 16) + own.slice(0, 8);
}

/** Asks the region for the first of an account's ids for a sale that it has not refused: { id, receipt, isFirst }. */
async function firstUnrefused(account, sale) {
  for (let n = 0; ; n++) {
    const id = await nthID(account, sale, n);
    const receipt = await account.ask(`/orders/${id}`).catch((problem) => {
      if (problem.code !== "not_found") throw problem;
    });
    if (!receipt?.refusal) return { id, receipt, isFirst: n === 0 };
  }
}

/**
 * How much of a sale's payment its payee has given back. It is null if not all the history since can be read, as on a
 * device that has been removed.
 *
 * @param {any} account
 * @param {{ id: string, time: number, export?: string }} receipt
 */
export async function refundsOf(account, receipt) {
  const { lines, whole } = await readLines(account, { from: receipt.time }).catch((problem) => (problem.code === "forbidden" ? { whole: false } : Promise.reject(problem)));
  if (!whole) return null;
  return sum(lines.filter((line) => givesBack(line) && line.about?.payment === (receipt.export ?? receipt.id)));
}

/**
 * Asks an account's region whether it has paid a sale: "paid", "sent" while the money is between islands, "refunded" if the payee
 * has given any back, "unchecked" if that cannot be read, or false if it has not paid or the money never got there. Throws if that cannot be learned.
 */
export async function hasPaid(account, sale) {
  const { receipt } = await firstUnrefused(account, sale);
  if (!receipt) return false;
  const refunded = await refundsOf(account, receipt);
  if (refunded > 0) return "refunded";
  const paid = refunded === null ? "unchecked" : "paid";
  if (!receipt.export) return paid;
  const sent = await account.ask(`/exports/${receipt.export}`).catch(console.debug);
  return { imported: paid, refunded: false }[sent?.state] ?? "sent";
}

/**
 * Uses up the id under which an account would pay a sale, unless a payment takes it first. No order that was signed for the
 * account before this can pay the sale afterwards, and a new one has the next id. Throws if that is not certain.
 */
export async function forestall(network, account, sale) {
  const { id, receipt } = await firstUnrefused(account, sale);
  if (receipt) return;
  await network.mustAgreeWith(account.region);
  const body = await signOrder(account, id, pay(account, 1), longExpired);
  await account.region.ask("/v1/orders", { body }).catch((problem) => {
    if (!problem.receipt && problem.code !== "id_conflict") throw problem;
  });
}

/**
 * Returns { id, isFirst, pin } for an account's order that pays a sale. The first id is always safe. A later one is safe only while
 * the ledger holds the refusals before it, so the ledger is asked, and never the device's memory of them.
 */
export async function saleID(account, sale, triedBefore) {
  if (!triedBefore) return { id: await nthID(account, sale, 0), isFirst: true };
  const [{ id, isFirst }, pin] = await account.region.pin(() => firstUnrefused(account, sale));
  return { id, isFirst, pin };
}

/** The newest order by which this device has paid a sale, or may have, from whichever account, but for one that was `returned`. */
export function givenFor({ entries }, sale, returned) {
  const mayHavePaid = (entry) => entry.about.sale === sale && stands(entry) && entry.id !== returned?.id;
  return entries.filter(mayHavePaid).sort((a, b) => b.made - a.made)[0];
}

/**
 * Returns { id, address, export } for the order by which this device sent the money for a sale to another island, if the
 * ledger says now that it came back. The export's number is asked for too, since a restore may have given it to another.
 */
export async function returnedFor(wallet, sale) {
  const given = givenFor({ entries: await wallet.outbox.savedFor(sale) }, sale);
  if (!given?.receipt?.export) return undefined;
  const { id, address } = given;
  const account = await wallet.account(address);
  const receipt = await account.ask(`/orders/${id}`);
  const sent = receipt.export && (await account.ask(`/exports/${receipt.export}`));
  return sent?.state === "refunded" ? { id, address, export: sent.id } : undefined;
}

/** A shop can tell a buyer whose answer was lost that a payment failed, and charge again. The phone knows better than to agree. */
export function earlierPayment({ outbox, network }, to, returned, signal) {
  const unheard = (entry) => entry.about.payee === payeeOf(to) && stands(entry) && !entry.seen && entry.id !== returned?.id;
  return live(h("div.stack", { role: "status" }), outbox, signal, () => {
    const [latest] = outbox.entries.filter(unheard).sort((a, b) => b.made - a.made);
    if (!latest) return undefined;
    const amount = money.format(latest.about.amount);
    const restoredSince = latest.generation !== network.locate(latest.address).region.generation;
    const news =
      latest.state === "done" && !latest.receipt.export && !restoredSince
        ? t("Your earlier payment of {amount} to this address went through.", { amount })
        : t("Your earlier payment of {amount} to this address may have gone through, whatever the till says.", { amount });
    return note("wait", h("b", news), " ", t("It was made {time}. Do not pay for the same thing twice.", { time: moment(latest.made) }));
  });
}

/** Names a payee, however its address is spelt. */
export const payeeOf = ({ region, number }) => `${region.id}/${number}`;
