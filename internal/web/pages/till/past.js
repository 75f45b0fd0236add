// @ts-check

import { h } from "/lib/dom.js";
import { heading, note } from "/lib/parts.js";
import { boundsOf, dateOf, matches, mostLines, mostShown, searchForm } from "/lib/period.js";
import { replace } from "/lib/router.js";
import { count, plural } from "/lib/words.js";
import { download } from "/till/csv.js";
import { readReport, totalsList } from "/till/report.js";
import { mayRefund, pastSaleRow } from "/till/takings.js";

/** With no dates it shows yesterday. @param {any} till @param {Record<string, string>} asked @param {AbortSignal} signal */
export async function pastSales({ day }, asked, signal) {
  const yesterday = dateOf(new Date(await day.account.region.time()).setHours(-12));
  const wanted = Object.keys(asked).length ? asked : { first: yesterday, last: yesterday };
  const results = h("div.screen", h("p.loading", { role: "status" }, "Reading the history…"));
  found(day, wanted, signal)
    .catch((problem) => note("wait", problem.message))
    .then((content) => results.replaceChildren(h("div.screen", content)));
  return [heading("Past sales"), searchForm(wanted, (fields) => replace("past", { ...fields, shown: "yes" })), results];
}

/** @param {any} day @param {import("/lib/period.js").Search} wanted @param {AbortSignal} signal */
async function found(day, wanted, signal) {
  const report = await readReport(day, boundsOf(wanted), signal);
  const hits = report.sales.filter((line) => matches(line, wanted.q));
  const save = () => download(report, `${wanted.first ?? "start"}-to-${wanted.last ?? "now"}`);
  const rows = hits.slice(-mostShown).reverse().map((line) => pastSaleRow(line, report.givenBack(line.seq), mayRefund(day.account)));
  return [
    !report.whole && note("wait", `Only the newest ${count(mostLines)} lines were read. Choose fewer days to see the rest, or for totals.`),
    report.whole && !wanted.q && h("section.card.stack", h("h2", "Totals"), totalsList(report.totals), h("button.quiet", { onclick: save }, "Download as CSV")),
    h("p", { role: "status" }, `${plural(hits.length, "sale")} found.`, hits.length > mostShown && ` These are the newest ${mostShown}: search for others.`),
    rows.length > 0 && h("ul.card.rows", rows),
  ];
}
