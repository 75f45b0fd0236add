// @ts-check

import { plural } from "/console/words.js";
import { cell, saveCSV } from "/lib/csv.js";
import { h, show } from "/lib/dom.js";
import * as money from "/lib/money.js";
import { badge } from "/lib/parts.js";
import { count } from "/lib/words.js";

/**
 * @typedef {object} Payment
 * @property {string} to
 * @property {number} amount
 * @property {string} state in words
 * @property {string} tone as a badge has
 * @property {number} [line] of its file
 * @property {string} [name] the account's own
 * @property {string} [listed] the name that a file gives
 * @property {string} [memo]
 * @property {string} [detail] more about its state
 */

const pageRows = 100;

/**
 * Shows any number of payments, with a total for each state, and a page of them at a time. The largest
 * can be put first, so that none can hide among thousands.
 *
 * @param {Payment[]} payments
 * @param {string} fileName for the download
 * @param {boolean} [largestFirst]
 */
export function paymentsTable(payments, fileName, largestFirst = false) {
  const byState = Map.groupBy(payments, ({ state }) => state);
  const total = (/** @type {Payment[]} */ some) => money.format(some.reduce((sum, { amount }) => sum + amount, 0));
  const body = h("tbody");
  const more = h("div.stack");
  const options = (/** @type {string[]} */ texts, chosen = 0) => texts.map((text, i) => h("option", { selected: i === chosen }, text));
  const which = /** @type {HTMLSelectElement} */ (h("select", { onchange: () => draw(pageRows) }, options(["All", ...byState.keys()])));
  const order = /** @type {HTMLSelectElement} */ (h("select", { onchange: () => draw(pageRows) }, options(["As given", "Largest first"], Number(largestFirst))));
  /** @param {number} most */
  function draw(most) {
    const wanted = [...(byState.get(which.value) ?? payments)];
    if (order.selectedIndex) wanted.sort((a, b) => b.amount - a.amount);
    show(body, wanted.slice(0, most).map(row));
    show(more, wanted.length > most && h("button.quiet", { type: "button", onclick: () => draw(most * 4) }, `Show more: these are ${count(most)} of ${count(wanted.length)}`));
  }
  draw(pageRows);
  const head = h("thead", h("tr", ["Payee", "Memo", money.code(), "State"].map((name) => h("th", { scope: "col" }, name))));
  return [
    h("ul.totals", [...byState].map(([state, some]) => h("li", badge(some[0].tone, state), ` ${plural(some.length, "payment")}, `, h("b", total(some))))),
    payments.length > 10 && h("div.pair", h("label.field", h("span", "Show"), which), h("label.field", h("span", "Order"), order)),
    h("div.scroll", { tabindex: 0, role: "group", "aria-label": "Table of payments" }, h("table.payments", head, body)),
    more,
    h("button.quiet", { type: "button", onclick: () => saveCSV(fileName, asCSV(payments)) }, "Download as CSV"),
  ];
}

/** @param {Payment} payment */
function row({ line, to, name, listed, memo, amount, state, tone, detail }) {
  const isOtherName = listed && listed.toLowerCase() !== name?.toLowerCase();
  return h(
    "tr",
    h("td", name && h("b", h("bdi", name)), h("small", line && `Line ${line}: `, to, isOtherName && [", listed as ", h("bdi", listed)])),
    h("td", h("bdi", memo)),
    h("td", money.digits(amount)),
    h("td", badge(tone, state), detail && h("small", detail)),
  );
}

/** @param {Payment[]} payments */
const asCSV = (payments) => [
  "line,address,name,amount,memo,state,detail",
  ...payments.map(({ line, to, name, amount, memo, state, detail }) => [line, to, cell(name), money.plain(amount), cell(memo), cell(state), cell(detail)]),
];
