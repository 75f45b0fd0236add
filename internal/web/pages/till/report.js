// @ts-check
// The trade of any period, read once. Today's, which must keep up with a feed, is a Day.

import * as money from "/lib/money.js";
import { facts } from "/lib/parts.js";
import { balances, readLines, sum } from "/lib/period.js";
import { plural, t } from "/lib/words.js";
import { needsAsking, saleRefundedBy } from "/till/trade.js";

/** @typedef {import("/lib/period.js").Line} Line */
/** @typedef {{ count: number, taken: number, refunded: number, other: number, opening: number, closing: number }} Totals */

/**
 * It has what `download` asks of a Day. Its totals count only if it is `whole`.
 *
 * @param {any} day
 * @param {import("/lib/period.js").Bounds} bounds
 * @param {AbortSignal} [signal]
 * @param {(line: Line) => boolean} [isRepeat] whether a line brings back a sale or a refund that has been counted before
 */
export async function readReport(day, bounds, signal, isRepeat) {
  const { account, items } = day;
  const { lines, whole } = await readLines(account, bounds, signal);
  await items.recall(lines);
  /** @type {Map<Line, number>} */
  const asked = new Map();
  for (const line of lines.filter(needsAsking)) {
    signal?.throwIfAborted();
    asked.set(line, await saleRefundedBy(account, line));
  }
  const isSale = (/** @type {Line} */ line) => day.isSale(line) && !isRepeat?.(line);
  const refundOf = (/** @type {Line} */ line) => (isRepeat?.(line) ? 0 : (asked.get(line) ?? line.refunds ?? 0));
  const sales = lines.filter(isSale);
  const refunds = lines.filter(refundOf);
  /** @type {Totals} */
  const totals = {
    count: sales.length,
    taken: sum(sales),
    refunded: -sum(refunds),
    other: sum(lines) - sum(sales) - sum(refunds),
    ...(await balances(account, bounds, lines)),
  };
  /** How much of one sale these lines gave back. @param {number} seq */
  const givenBack = (seq) => -sum(refunds.filter((line) => refundOf(line) === seq));
  const lateRefunds = refunds.filter((line) => refundOf(line) < lines[0].seq);
  return { account, items, lines, whole, isSale, refundOf, sales, refunds, lateRefunds, totals, givenBack };
}

/** @param {Totals} totals */
export const totalsList = ({ count, taken, refunded, other, opening, closing }) =>
  facts(
    [plural(count, "{count} payment", "{count} payments"), money.format(taken)],
    [t("Refunded"), money.format(refunded)],
    [t("Takings"), money.format(taken - refunded)],
    [t("Other money in or out"), money.format(other)],
    [t("Opening balance"), money.format(opening)],
    [t("Closing balance"), money.format(closing)],
  );
