// @ts-check
// Sales whose money is on a boat. The till's island hears nothing of such money until it arrives, so the trader says which they are.

import { h, live } from "/lib/dom.js";
import * as money from "/lib/money.js";
import { badge, form, heading, memoText } from "/lib/parts.js";
import { link, replace } from "/lib/router.js";
import { moment, t } from "/lib/words.js";
import { memoOf, placeOf } from "/till/sale-link.js";

/** @typedef {Record<string, string>} Sale The query of its screen. */

/** @param {any} till */
const prefix = ({ day }) => `awaited/${day.account.address}/`;

/** @param {any} till @returns {Promise<Sale[]>} */
const awaitedSales = (till) => till.network.shelf.under(prefix(till));

/** @param {any} till @param {Sale} sale */
export const awaitButton = (till, sale) =>
  form(
    () => till.network.shelf.put(prefix(till) + sale.sale, sale).then(() => replace("awaited")),
    h("button.quiet", t("The money is coming by boat")),
  );

/** Returns the list, oldest first, and has the history read back to its beginning. @param {any} till @param {AbortSignal} signal */
async function watchList(till, signal) {
  const sales = (await awaitedSales(till)).sort((a, b) => Number(a.at) - Number(b.at));
  signal.throwIfAborted();
  const places = sales.map(placeOf);
  if (sales.length) till.day.reachBackTo({ after: Math.min(...places.map(({ after }) => after)), at: places[0].at }, signal);
  return sales;
}

/** @param {any} day @param {Sale} sale */
const hasArrived = (day, sale) => day.paymentsOf(memoOf(sale), money.parse(sale.amount)).length > 0;

/** Whether the till would have seen a sale's money. @param {any} day @param {Sale} sale */
const canTell = (day, sale) => day.account.contact === "live" && day.whole && !day.lacksFrom(placeOf(sale)) && !day.account.isBehind;

/** Why a sale that shows no payment may have had one. A correction does not bear its memo. @param {any} day @param {Sale} sale */
function doubtOf(day, sale) {
  const place = placeOf(sale);
  if (day.mayBeCorrected(money.parse(sale.amount), place)) return t("May have arrived");
  return (day.account.summary.history ?? "") === place.history ? undefined : t("Ledger restored");
}

/** @param {any} till @param {AbortSignal} signal */
export async function awaitedLink(till, signal) {
  const { day } = till;
  const sales = await watchList(till, signal);
  function label() {
    const due = sales.filter((sale) => !hasArrived(day, sale));
    if (!due.every((sale) => canTell(day, sale))) return t("Awaiting a boat: checking");
    const arrived = sales.length - due.length;
    const doubtful = due.filter((sale) => doubtOf(day, sale)).length;
    return [t("Awaiting a boat: {number}", { number: due.length }), doubtful && t("({number} in doubt)", { number: doubtful }), arrived && t("({number} arrived)", { number: arrived })].filter(Boolean).join(" ");
  }
  return sales.length > 0 && live(h("a.button.quiet", { href: "#awaited" }), day, signal, label);
}

/** @param {any} till @param {unknown} _ @param {AbortSignal} signal */
export async function awaited(till, _, signal) {
  const { day, network } = till;
  const sales = await watchList(till, signal);
  if (!sales.length) return [heading(t("Awaiting a boat")), h("p", t("None. On a sale's screen, choose “The money is coming by boat”."))];
  /** Only the sale's own screen says Paid, since that takes more to know. @param {Sale} sale */
  function stateOf(sale) {
    if (hasArrived(day, sale)) return badge("good", t("Arrived"));
    if (!canTell(day, sale)) return badge("plain", t("Checking"));
    const doubt = doubtOf(day, sale);
    return doubt ? [badge("wait", doubt), h("small", t("Ask before you charge again."))] : badge("wait", t("Not here yet"));
  }
  /** @param {Sale} sale */
  const row = (sale) =>
    h(
      "li.row",
      h("a.what", { href: link("sale", sale) }, h("b", memoText(memoOf(sale))), h("small", moment(Number(sale.at ?? 0))), live(h("span"), day, signal, () => stateOf(sale))),
      h(
        "span.end",
        h("b.sum", money.digits(money.parse(sale.amount))),
        h("button.text", { onclick: () => network.shelf.put(prefix(till) + sale.sale, undefined).then(() => replace("awaited")) }, t("Take off the list")),
      ),
    );
  return [
    heading(t("Awaiting a boat")),
    h("ul.card.rows", sales.map(row)),
    h("p.aside", t("A buyer can ask for money back until it has arrived. This list is kept on this device only.")),
  ];
}
