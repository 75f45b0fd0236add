// @ts-check
// A node tells no officer of other people's money. So the console works out only the treasury's report,
// and shows the others from the file that "islandline report" makes of a backup.

import { openTreasury } from "/console/spending.js";
import { localTime, saveCSV, zoneAt } from "/lib/csv.js";
import { h, show, svg } from "/lib/dom.js";
import * as money from "/lib/money.js";
import { facts, field, form, heading, note } from "/lib/parts.js";
import { balances, boundsOf, dateOf, readLines } from "/lib/period.js";
import { capital, t, told } from "/lib/words.js";

/** @typedef {{ X: number, Y: number, Width: number, Height: number }} Box */
/** @typedef {{ X: number, Y: number, Anchor: string, Text: string }} Label */
/** @typedef {{ Title: string, Height: number, Rules: Box[], Bars: Box[], Line: string, Labels: Label[] }} Plot 800 wide */
/** @typedef {{ Text: string, IsAmount: boolean }} Cell */
/** @typedef {{ Title: string, Note: string, File?: string, Plot?: Plot, Head: Cell[], Rows?: Cell[][] }} Section */
/** @typedef {{ first?: string, last?: string }} Dates */

const flows = ["issued", "received", "paid", "imported", "exported", "returned", "corrected"];
const columns = ["date", "opening", ...flows, "closing"];
const titles = [t("date"), t("opening"), t("issued"), t("received"), t("paid"), t("imported"), t("exported"), t("returned"), t("corrected"), t("closing")];
// A century's plots are under a megabyte.
const mostFileBytes = 8 << 20;
const mostUnscrolled = 40;

/** @param {import("/console/sections.js").Console} app */
export function reports({ keys }) {
  const shown = h("div.stack");
  /** @param {{ file: File }} fields */
  async function open({ file }) {
    show(shown);
    const page = file.size <= mostFileBytes && (await file.text().then(JSON.parse).catch(console.debug));
    if (page?.Format !== "islandline report 1") throw new Error(t("{file} is not a report. Choose the file called report.json.", { file: file.name }));
    const warnings = page.Warnings?.map((/** @type {string} */ warning) => note("bad", told(String(warning))));
    show(shown, h("h2", t("Reports of {island}, {period}", { island: page.Region, period: page.Period })), warnings, page.Sections.map(section));
  }
  return [
    heading(t("Reports")),
    h(
      "div.thirds",
      keys.treasurer && datesForm({}),
      h(
        "section.card.stack",
        h("h2", t("Balances, trade, large payments, dormant accounts and debts")),
        form(
          open,
          field(t("The file report.json"), { type: "file", name: "file", required: true }, t("Whoever has the backup's key makes it with “islandline report”. It is not signed, and stays on this device.")),
          h("button", t("Open the reports")),
        ),
      ),
    ),
    shown,
  ];
}

/** @param {Dates} dates */
function datesForm({ first, last }) {
  const go = (/** @type {Record<string, string>} */ dates) => boundsOf(dates) && (location.hash = `treasury-report?${new URLSearchParams(dates)}`);
  const days = [field(t("First day"), { name: "first", type: "date", value: first }), field(t("Last day"), { name: "last", type: "date", value: last })];
  return h("section.card.stack", h("h2", t("The treasury, day by day")), form(go, h("div.pair", days), h("button", t("Show the treasury"))));
}

/** @param {import("/console/sections.js").Console} app @param {Dates} dates @param {AbortSignal} signal */
export async function treasuryReport({ network, keys }, dates, signal) {
  const account = await openTreasury(network, keys.treasurer);
  const { time } = await network.here.ask("/v1/status", { key: keys.treasurer });
  const bounds = boundsOf(dates);
  const end = Math.min(time, (bounds.until ?? Infinity) - 1);
  const until = `${localTime(end)} ${zoneAt(end)}`;
  if ((bounds.from ?? 0) > end) return [heading(t("Treasury report"), "#reports"), datesForm(dates), note("plain", t("That period has not begun. The region's time is {time}.", { time: until }))];
  const rows = await readDays(account, bounds, end, signal);
  const total = (/** @type {number} */ column) => rows.reduce((sum, { amounts }) => sum + amounts[column], 0);
  const closings = rows.map(({ amounts }) => amounts[flows.length + 1]);
  const save = () => saveCSV(`treasury-${rows[0].date}-to-${dateOf(end)}.csv`, [columns, ...rows.map(({ date, amounts }) => [date, ...amounts.map(money.plain)])]);
  return [
    heading(t("Treasury report"), "#reports"),
    h(
      "div.thirds",
      datesForm(dates),
      h(
        "section.card.stack",
        facts(
          [t("Opening balance"), money.format(rows[0].amounts[0])],
          ...flows.map((_, i) => [capital(titles[i + 2]), total(i + 1) && money.format(total(i + 1))]),
          [t("Closing balance"), money.format(closings[rows.length - 1])],
        ),
        h("button.quiet", { type: "button", onclick: save }, t("Download as CSV")),
      ),
    ),
    section({
      Title: t("The treasury of {island}", { island: network.here.title }),
      Note: t("From {first} to {last}. Days are those of this device's time zone, {zone}.", { first: rows[0].date, last: until, zone: Intl.DateTimeFormat().resolvedOptions().timeZone }),
      Plot: linePlot(rows.map(({ date }) => date), closings),
      Head: titles.map((Text, i) => ({ Text, IsAmount: i > 0 })),
      Rows: rows.map(({ date, amounts }) => [date, ...amounts.map(money.digits)].map((Text, i) => ({ Text, IsAmount: i > 0 }))),
    }),
  ];
}

/** @param {import("/lib/period.js").Line} line */
function flowOf(line) {
  if (flows.includes(line.kind)) return line.kind;
  if (line.export) return "imported";
  return line.amount > 0 ? "received" : "paid";
}

/**
 * Adds up any number of lines, newest first. Each has the earliest date of itself and all that follow, as in a statement.
 *
 * @param {any} account
 * @param {import("/lib/period.js").Bounds} bounds
 * @param {number} end
 * @param {AbortSignal} signal
 */
async function readDays(account, bounds, end, signal) {
  let { lines, whole } = await readLines(account, bounds, signal);
  const quiet = (/** @type {string} */ date, /** @type {number} */ balance) => ({ date, amounts: [balance, ...flows.map(() => 0), balance] });
  let day = quiet(dateOf(end), (await balances(account, bounds, lines)).closing);
  const days = [day];
  /** @param {number} time */
  function goBackTo(time) {
    for (const date = dateOf(time); date < day.date; days.push(day)) day = quiet(new Date(Date.parse(day.date) - 1).toISOString().slice(0, 10), day.amounts[0]);
  }
  for (;;) {
    for (const line of lines.toReversed()) {
      goBackTo(line.time);
      day.amounts[0] -= line.amount;
      day.amounts[1 + flows.indexOf(flowOf(line))] += line.amount;
    }
    if (whole) break;
    ({ lines, whole } = await readLines(account, { ...bounds, before: lines[0].seq, history: lines[0].history }, signal));
  }
  goBackTo(bounds.from ?? end);
  return days.reverse();
}

/** @param {string[]} dates @param {number[]} values @returns {Plot} */
function linePlot(dates, values) {
  const [left, width, bottom, height] = [140, 610, 215, 200];
  const peak = values.reduce((most, value) => Math.max(most, value), 1);
  const x = (/** @type {number} */ i) => left + (width * (i + 0.5)) / values.length;
  const y = (/** @type {number} */ value) => bottom - (height * value) / peak;
  const levels = [0, peak];
  const ticks = [...dates.keys()].filter((i) => i % Math.ceil(dates.length / 6) === 0);
  const last = values.length - 1;
  return {
    Title: t("Balance at the end of each day, in {currency}", { currency: money.code() }),
    Height: bottom + 30,
    Rules: [...levels.map((level) => ({ X: left, Y: y(level), Width: width, Height: 1 })), ...ticks.map((i) => ({ X: x(i), Y: bottom, Width: 1, Height: 6 }))],
    Bars: [{ X: x(last) - 3, Y: y(values[last]) - 3, Width: 6, Height: 6 }],
    Line: values.map((value, i) => [x(i), y(value)]).join(" "),
    Labels: [
      ...levels.map((level) => ({ X: left - 8, Y: y(level), Anchor: "end", Text: money.digits(level) })),
      ...ticks.map((i) => ({ X: x(i), Y: bottom + 18, Anchor: "middle", Text: dates[i] })),
    ],
  };
}

/** @param {Section} section */
function section({ Title, Note, File, Plot, Head, Rows }) {
  const cells = (/** @type {string} */ tag, /** @type {Cell[]} */ row) => h("tr", row.map(({ Text, IsAmount }) => h(IsAmount ? tag : `${tag}.words`, h("bdi", tag === "th" ? told(String(Text)) : String(Text)))));
  const table = Rows && h("table.report", h("thead", cells("th", Head)), h("tbody", Rows.map((row) => cells("td", row))));
  return h(
    "section.card.stack",
    h("h2", told(String(Title))),
    h("p", told(String(Note)), File && [" ", t("The whole table is in {file}.", { file: File })]),
    Plot && figure(Plot),
    table ? h(Rows.length > mostUnscrolled ? "div.scroll" : "div.scroll.whole", { tabindex: 0, role: "group", "aria-label": Title }, table) : h("p", t("There are none.")),
  );
}

/** @param {Plot} plot */
function figure({ Title, Height, Rules, Bars, Line, Labels }) {
  const boxes = (/** @type {string} */ tag, /** @type {Box[]} */ all) => all.map((box) => svg(tag, { x: box.X, y: box.Y, width: box.Width, height: box.Height }));
  return [
    h("b", told(String(Title))),
    svg(
      "svg.report",
      { viewBox: `0 0 800 ${Height}`, role: "img", "aria-label": Title },
      boxes("rect.rule", Rules),
      boxes("rect", Bars),
      Line && svg("polyline", { points: Line }),
      Labels.map(({ X, Y, Anchor, Text }) => svg("text", { x: X, y: Y, "text-anchor": Anchor }, Text)),
    ),
  ];
}
