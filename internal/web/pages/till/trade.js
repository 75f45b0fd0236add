// @ts-check
// Which lines count as the stall's trade. The region says what each is for. Where it has not, as an older node cannot, a
// line counts by its kind.

import { lineAt } from "/lib/period.js";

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

/** Whether a correction may charge for a refund, or take a payment back. It does not say for what sale. @param {Line} line */
export const isCharge = ({ kind, amount, purpose = "" }) => kind === "corrected" && amount <= 0 && !["correction", "load", "homecoming", "own"].includes(purpose);

/** Whether it takes `saleRefundedBy` to tell if a line refunds a sale. @param {Line} line */
export const needsAsking = (line) => (line.refunds ? isWithTreasury(line) : !line.purpose && (line.kind === "exported" || line.kind === "returned"));

/** Asks for the seq of the sale that a line refunds, or 0. @param {any} account @param {Line} line @returns {Promise<number>} */
export async function saleRefundedBy(account, line) {
  const seq = line.refunds ?? (await account.ask(`/exports/${line.export}`)).refunds;
  return seq && isSale(await lineAt(account, { seq, history: line.history }), account.address) ? seq : 0;
}
