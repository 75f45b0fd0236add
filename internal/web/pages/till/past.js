// @ts-check

import { h } from "/lib/dom.js";
import { heading, note } from "/lib/parts.js";
import { boundsOf, dateOf, matches, mostLines, mostShown, searchForm } from "/lib/period.js";
import { replace } from "/lib/router.js";
import { count, plural, t } from "/lib/words.js";
import { download } from "/till/csv.js";
import { readReport, totalsList } from "/till/report.js";
import { tradeRows } from "/till/takings.js";
import { partyOf } from "/till/trade.js";

/** With no dates it shows yesterday. @param {any} till @param {Record<string, string>} asked @param {AbortSignal} signal */
export async function pastSales({ day }, asked, signal) {
  const yesterday = dateOf(new Date(await day.account.region.time()).setHours(-12));
  const wanted = Object.keys(asked).length ? asked : { first: yesterday, last: yesterday };
  const results = h("div.screen", h("p.loading", { role: "status" }, t("Reading the history…")));
  found(day, wanted, signal)
    .catch((problem) => note("wait", problem.message))
    .then((content) => results.replaceChildren(h("div.screen", content)));
  return [heading(t("Past sales")), searchForm(wanted, (fields) => replace("past", { ...fields, shown: "yes" }), results)];
}

/** @param {any} day @param {import("/lib/period.js").Search} wanted @param {AbortSignal} signal */
async function found(day, wanted, signal) {
  const report = await readReport(day, boundsOf(wanted), signal);
  const isHit = (/** @type {import("/lib/period.js").Line} */ line) => matches(line, wanted.q, day.items.memoOf(line), partyOf(line));
  const hits = report.sales.filter(isHit);
  const end = report.lines.at(-1);
  const later = hits.length ? await readReport(day, { after: end?.seq, history: end?.history }, signal) : undefined;
  const givenBack = (/** @type {number} */ seq) => report.givenBack(seq) + (later?.givenBack(seq) ?? 0);
  const save = () => download(report, `${wanted.first ?? "start"}-to-${wanted.last ?? "now"}`);
  const rows = tradeRows(day, { sales: hits, lateRefunds: report.lateRefunds.filter(isHit), givenBack, isPast: true });
  return [
    !report.whole && note("wait", t("Only the newest {number} lines were read. Choose fewer days to see the rest, or for totals.", { number: count(mostLines) })),
    report.whole && !wanted.q && h("section.card.stack", h("h2", t("Totals")), totalsList(report.totals), h("button.quiet", { onclick: save }, t("Download as CSV"))),
    h("p", { role: "status" }, plural(hits.length, "{count} sale found.", "{count} sales found."), hits.length > mostShown && ` ${t("These are the newest {number}: search for others.", { number: mostShown })}`),
    later?.whole === false && note("wait", t("Over {number} lines have followed these days, so what is shown as refunded may be out of date.", { number: count(mostLines) })),
    rows.length > 0 && h("ul.card.rows", rows),
  ];
}
