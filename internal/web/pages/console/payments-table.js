// @ts-check

import { cell, saveCSV } from "/lib/csv.js";
import { h, show } from "/lib/dom.js";
import * as money from "/lib/money.js";
import { badge } from "/lib/parts.js";
import { count, inEnglish, plural, rich, t } from "/lib/words.js";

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
  const options = (/** @type {string[]} */ texts, chosen = 0) => texts.map((text, i) => h("option", { value: text, selected: i === chosen }, t(text)));
  const which = /** @type {HTMLSelectElement} */ (h("select", { onchange: () => draw(pageRows) }, options([inEnglish("All"), ...byState.keys()])));
  const order = /** @type {HTMLSelectElement} */ (h("select", { onchange: () => draw(pageRows) }, options([inEnglish("As given"), inEnglish("Largest first")], Number(largestFirst))));
  /** @param {number} most */
  function draw(most) {
    const wanted = [...(byState.get(which.value) ?? payments)];
    if (order.selectedIndex) wanted.sort((a, b) => b.amount - a.amount);
    show(body, wanted.slice(0, most).map(row));
    show(more, wanted.length > most && h("button.quiet", { type: "button", onclick: () => draw(most * 4) }, t("Show more: these are {number} of {total}", { number: count(most), total: count(wanted.length) })));
  }
  draw(pageRows);
  const head = h("thead", h("tr", [t("Payee"), t("Memo"), money.code(), t("State")].map((name) => h("th", { scope: "col" }, name))));
  return [
    h("ul.totals", [...byState].map(([state, some]) => h("li", badge(some[0].tone, t(state)), " ", rich("{payments}, {amount}", { payments: plural(some.length, "{count} payment", "{count} payments"), amount: h("b", total(some)) })))),
    payments.length > 10 && h("div.pair", h("label.field", h("span", t("Show")), which), h("label.field", h("span", t("Order")), order)),
    h("div.scroll", { tabindex: 0, role: "group", "aria-label": t("Table of payments") }, h("table.payments", head, body)),
    more,
    h("button.quiet", { type: "button", onclick: () => saveCSV(fileName, asCSV(payments)) }, t("Download as CSV")),
  ];
}

/** @param {Payment} payment */
function row({ line, to, name, listed, memo, amount, state, tone, detail }) {
  const isOtherName = listed && listed.toLowerCase() !== name?.toLowerCase();
  return h(
    "tr",
    h("td", name && h("b", h("bdi", name)), h("small", line && [t("Line {line}:", { line }), " "], isOtherName ? t("{address}, listed as {name}", { address: to, name: listed }) : h("bdi", to))),
    h("td", h("bdi", memo)),
    h("td", money.digits(amount)),
    h("td", badge(tone, t(state)), detail && h("small", detail)),
  );
}

/** @param {Payment[]} payments */
const asCSV = (payments) => [
  "line,address,name,amount,memo,state,detail",
  ...payments.map(({ line, to, name, amount, memo, state, detail }) => [line, to, cell(name), money.plain(amount), cell(memo), cell(state), cell(detail?.replace(/\p{Bidi_Control}/gu, ""))]),
];
