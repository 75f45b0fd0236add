// @ts-check
// Sales whose money is on a boat. The till's island hears nothing of such money until it arrives, so the trader says which they are.

import { h, live } from "/lib/dom.js";
import * as money from "/lib/money.js";
import { badge, form, heading, memoText } from "/lib/parts.js";
import { link, replace } from "/lib/router.js";
import { moment } from "/lib/words.js";
import { memoOf, placeOf } from "/till/sale-link.js";

/** @typedef {Record<string, string>} Sale The query of its screen. */

/** @param {any} till */
const prefix = ({ day }) => `awaited/${day.account.address}/`;

/** @param {any} till @returns {Promise<Sale[]>} */
export const awaitedSales = (till) => till.network.shelf.under(prefix(till));

/** @param {any} till @param {Sale} sale */
export const awaitButton = (till, sale) =>
  form(
    () => till.network.shelf.put(prefix(till) + sale.sale, sale).then(() => replace("awaited")),
    h("button.quiet", "The money is coming by boat"),
  );

/** @param {any} till @param {unknown} _ @param {AbortSignal} signal */
export async function awaited(till, _, signal) {
  const { day, network } = till;
  const sales = (await awaitedSales(till)).sort((a, b) => Number(a.at) - Number(b.at));
  if (!sales.length) return [heading("Awaiting a boat"), h("p", "None. On a sale's screen, choose “The money is coming by boat”.")];
  const places = sales.map(placeOf);
  day.reachBackTo({ after: Math.min(...places.map(({ after }) => after)), at: places[0].at }, signal);
  /** Only the sale's own screen says Paid, since that takes more to know. @param {Sale} sale */
  function stateOf(sale) {
    if (day.paymentsOf(memoOf(sale), money.parse(sale.amount)).length) return badge("good", "Arrived");
    const isSure = day.account.contact === "live" && day.whole && !day.lacksFrom(placeOf(sale)) && !day.account.isBehind;
    return isSure ? badge("wait", "Not here yet") : badge("plain", "Checking");
  }
  /** @param {Sale} sale */
  const row = (sale) =>
    h(
      "li.row",
      h("a.what", { href: link("sale", sale) }, h("b", memoText(memoOf(sale))), h("small", moment(Number(sale.at ?? 0))), live(h("span"), day, signal, () => stateOf(sale))),
      h(
        "span.end",
        h("b.sum", money.digits(money.parse(sale.amount))),
        h("button.text", { onclick: () => network.shelf.put(prefix(till) + sale.sale, undefined).then(() => replace("awaited")) }, "Take off the list"),
      ),
    );
  return [
    heading("Awaiting a boat"),
    h("ul.card.rows", sales.map(row)),
    h("p.aside", "A buyer can ask for money back until it has arrived. This list is kept on this device only."),
  ];
}
