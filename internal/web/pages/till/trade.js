// @ts-check
// Which lines count as the stall's trade. The region says what each is for. Where it has not, as an older node cannot, a
// line counts by its kind.

import { cursor, largestPage } from "/lib/account.js";
import { givesBack, lineAt, mostLines } from "/lib/period.js";
import { declined } from "/lib/problem.js";

/** @typedef {import("/lib/period.js").Line} Line */

/** The reference by which a till knows its sale. A buyer who types the short code gives no more. @param {string} [memo] */
export const referenceIn = (memo = "") => /#[0-9a-f]{8}$/.exec(memo)?.[0];

/** A correction's own counterparty is the treasury, whoever paid. @param {Line} line */
export const partyOf = (line) => line.corrects?.counterparty ?? line.counterparty ?? "";

/** @param {Line} line */
const isWithTreasury = (line) => partyOf(line).includes("-0-");

/** Whether a line is somebody else's payment to the stall. @param {Line} line @param {string} stall */
export function cameIn(line, stall) {
  const { kind, purpose, amount } = line;
  const isPayment = purpose ? purpose === "payment" && amount > 0 && kind !== "returned" : kind === "received" || kind === "imported";
  return isPayment && partyOf(line) !== stall;
}

/** What a treasury gives is trade only if it bears a till's reference. @param {Line} line @param {string} stall */
export const isSale = (line, stall) => cameIn(line, stall) && (!isWithTreasury(line) || Boolean(referenceIn(line.memo)));

/** Whether a correction may charge for a refund, or take a payment back. @param {Line} line */
export const isCharge = ({ kind, amount, purpose = "" }) => kind === "corrected" && amount <= 0 && !["correction", "load", "homecoming", "own"].includes(purpose);

/** The export whose refund a correction charges for, or whose refunds an adjustment puts right. @param {Line} line */
const correctedRefundOf = (line) => (givesBack(line) && (line.purpose === "adjustment" || (line.corrects && line.amount <= 0)) ? line.about?.payment : undefined);

/** Whether it takes `saleRefundedBy` to tell if a line refunds a sale. @param {Line} line */
export const needsAsking = (line) =>
  Boolean(correctedRefundOf(line)) || (line.refunds ? isWithTreasury(line) : !line.purpose && (line.kind === "exported" || line.kind === "returned"));

/**
 * Finds the payment of a refund that a correction books. It begins with the newest line, since the payment may be a later correction.
 *
 * @param {any} account
 * @param {Line} refund
 */
async function paymentBehind(account, refund) {
  const isIt = (/** @type {Line} */ line) =>
    line.amount > 0 && (line.corrects?.export ?? line.export) === correctedRefundOf(refund) && partyOf(line) === partyOf(refund);
  for (let read = 0, older = ""; read < mostLines; read += largestPage) {
    /** @type {{ lines: Line[] }} */
    const { lines } = await account.ask(`/history?newest_first=true&limit=${largestPage}${older}`);
    if (lines.some(isIt) || lines.length < largestPage) return lines.find(isIt);
    older = `&${cursor("before", lines[lines.length - 1])}`;
  }
  return undefined;
}

/** Asks for the seq of the sale that a line refunds, or 0. @param {any} account @param {Line} line @returns {Promise<number>} */
export async function saleRefundedBy(account, line) {
  if (correctedRefundOf(line)) {
    const payment = await paymentBehind(account, line).catch((problem) => (declined(problem) ? undefined : Promise.reject(problem)));
    return payment && isSale(payment, account.address) ? payment.seq : 0;
  }
  const seq = line.refunds ?? (await account.ask(`/exports/${line.export}`)).refunds;
  return seq && isSale(await lineAt(account, { seq, history: line.history }), account.address) ? seq : 0;
}
