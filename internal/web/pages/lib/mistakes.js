// @ts-check
// A payer asks for a mistaken payment back by paying its payee the least amount, with a memo that names it. So a request
// travels as any payment does, and needs no rule in the ledger. Package cli writes and reads the same memos.

import * as money from "/lib/money.js";
import { readLines } from "/lib/period.js";

/** @typedef {import("/lib/period.js").Line} Line */
/** @typedef {{ party: string, amount: number, reference: string }} Claim A payment, as both its sides can name it. */
/** @typedef {{ payment: Line, isAsked: boolean, left: number }} Standing */

export const leastAmount = 1;
/** How long before a request its payment may be, and how long the request is then shown. */
export const claimLife = 90 * 24 * 60 * 60 * 1000;

/** @param {Claim} claim */
const named = ({ amount, reference }) => `${money.plain(amount)} ${money.code()}. Ref ${reference}`;
/** @param {Claim} claim */
export const requestMemo = (claim) => `Paid by mistake. Please return ${named(claim)}`;
/** @param {Claim} claim */
export const returnMemo = (claim) => `Returned as asked: ${named(claim)}`;

const requestForm = /^Paid by mistake\. Please return ([\d.]+) [A-Z]+\. Ref ([\da-f-]+)$/;

const isReceived = (/** @type {Line} */ { kind }) => kind === "received" || kind === "imported";

/** Whether a line is a payment that its payer can ask back. An export to account 0 with no memo may be to her own purse. @param {Line} line */
export const canBeAskedBack = ({ kind, counterparty = "", memo = "" }) =>
  (kind === "paid" || (kind === "exported" && (memo || !counterparty.includes("-0-")))) && !requestForm.test(memo) && !memo.startsWith("Returned as asked: ");

/** @param {Line} line @returns {Claim} */
export const claimOn = (line) => ({ party: line.counterparty ?? "", amount: Math.abs(line.amount), reference: line.export ?? line.order ?? "" });

/** What a line asks of the account, if it is a request. Anyone can write such a memo. @param {Line} line @returns {Claim | undefined} */
export function requestIn(line) {
  const [, amount, reference] = requestForm.exec(line.memo ?? "") ?? [];
  if (!reference || !isReceived(line)) return undefined;
  return { party: line.counterparty ?? "", amount: Number(amount.replace(".", "")), reference };
}

/** Whether a line gives a claim's payment back. @param {Line} line @param {Claim} claim */
const settles = (line, claim) => line.counterparty === claim.party && line.memo === returnMemo(claim);

/**
 * Whether a payer's refunds include a return, and are enough, since anyone can write a memo. A return is of what earlier
 * refunds left, and their lines need not say what they refund. So each counts unless it names another payment.
 *
 * @param {Line} payment
 * @param {Claim} claim
 * @param {Line[]} refunds
 */
function isReturned(payment, claim, refunds) {
  const own = refunds.filter((line) => (line.refunds ?? payment.seq) === payment.seq && (settles(line, claim) || !line.memo?.startsWith("Returned as asked: ")));
  return own.some((line) => settles(line, claim)) && own.reduce((sum, { amount }) => sum + amount, 0) >= claim.amount;
}

/**
 * Finds a claim's payment among an account's lines, with what has followed it.
 *
 * @param {Line[]} lines oldest first
 * @param {Claim} claim
 * @param {"payer" | "payee"} side the account's
 * @returns {Standing | undefined}
 */
export function standingIn(lines, claim, side) {
  const theirs = lines.filter(({ counterparty }) => counterparty === claim.party);
  const isOfSide = side === "payer" ? canBeAskedBack : isReceived;
  const payment = theirs.findLast((line) => isOfSide(line) && claimOn(line).reference === claim.reference && claimOn(line).amount === claim.amount);
  if (!payment) return undefined;
  const later = theirs.filter(({ seq }) => seq > payment.seq);
  const cameBack = new Set(later.filter(({ kind }) => kind === "returned").map((line) => line.export));
  const isRefund = (/** @type {Line} */ { kind }) => (side === "payer" ? kind === "refund_received" : kind === "refund_sent" || kind === "exported");
  const refunds = later.filter((line) => isRefund(line) && !cameBack.has(line.export) && (line.refunds === payment.seq || settles(line, claim)));
  const isWhole = cameBack.has(payment.export) || (side === "payer" && isReturned(payment, claim, later.filter(isRefund)));
  const left = isWhole ? 0 : refunds.reduce((left, { amount }) => left - Math.abs(amount), claim.amount);
  return { payment, isAsked: later.some(({ memo, amount }) => memo === requestMemo(claim) && Math.sign(amount) === Math.sign(payment.amount)), left: Math.max(left, 0) };
}

/**
 * Reads the lines in which a payment that was asked back at some time may be. An export's line does not say what it
 * refunds, so that is looked up for those to anyone who has asked.
 *
 * @param {any} account
 * @param {number} time
 * @param {AbortSignal} [signal]
 */
export async function linesSince(account, time, signal) {
  const { lines } = await readLines(account, { from: Math.max(time - claimLife, 1) }, signal);
  const askers = new Set(lines.filter(requestIn).map(({ counterparty }) => counterparty));
  for (const line of lines) {
    if (line.kind === "exported" && askers.has(line.counterparty)) line.refunds = (await account.ask(`/exports/${line.export}`)).refunds;
  }
  return lines;
}
