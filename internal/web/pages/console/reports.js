// @ts-check
// A node tells no officer of other people's money. So the console works out only the treasury's report,
// and shows the others from the file that "islandline report" makes.

import { linePlot, section } from "/console/report-section.js";
import { openTreasury } from "/console/spending.js";
import { localTime, saveCSV, zoneAt } from "/lib/csv.js";
import { h, show } from "/lib/dom.js";
import * as money from "/lib/money.js";
import { facts, field, form, heading, note } from "/lib/parts.js";
import { balances, boundsOf, dateOf, readLines } from "/lib/period.js";
import { capital } from "/lib/words.js";

/** @typedef {{ first?: string, last?: string }} Dates */

const flows = ["issued", "received", "paid", "imported", "exported", "returned", "corrected"];
const columns = ["date", "opening", ...flows, "closing"];
// A century's plots are under a megabyte.
const mostFileBytes = 8 << 20;

/** @param {import("/console/sections.js").Console} app */
export function reports({ keys }) {
  const shown = h("div.stack");
  /** @param {{ file: File }} fields */
  async function open({ file }) {
    show(shown);
    const page = file.size <= mostFileBytes && (await file.text().then(JSON.parse).catch(console.debug));
    if (page?.Format !== "islandline report 1") throw new Error(`${file.name} is not a report. Choose the file called report.json.`);
    const warnings = page.Warnings?.map((/** @type {string} */ warning) => note("bad", String(warning)));
    show(shown, h("h2", `Reports of ${page.Region}, ${page.Period}`), warnings, page.Sections.map(section));
  }
  return [
    heading("Reports"),
    h(
      "div.thirds",
      keys.treasurer && datesForm({}),
      h(
        "section.card.stack",
        h("h2", "A region's month, or the network's"),
        form(
          open,
          field("The file report.json", { type: "file", name: "file", required: true }, "An operator makes it with “islandline report”. It is not signed, and stays on this device."),
          h("button", "Open the reports"),
        ),
      ),
    ),
    shown,
  ];
}

/** @param {Dates} dates */
function datesForm({ first, last }) {
  const go = (/** @type {Record<string, string>} */ dates) => boundsOf(dates) && (location.hash = `treasury-report?${new URLSearchParams(dates)}`);
  const days = [field("First day", { name: "first", type: "date", value: first }), field("Last day", { name: "last", type: "date", value: last })];
  return h("section.card.stack", h("h2", "The treasury, day by day"), form(go, h("div.pair", days), h("button", "Show the treasury")));
}

/** @param {import("/console/sections.js").Console} app @param {Dates} dates @param {AbortSignal} signal */
export async function treasuryReport({ network, keys }, dates, signal) {
  const account = await openTreasury(network, keys.treasurer);
  const { time } = await network.here.ask("/v1/status", { key: keys.treasurer });
  const bounds = boundsOf(dates);
  const end = Math.min(time, (bounds.until ?? Infinity) - 1);
  const until = `${localTime(end)} ${zoneAt(end)}`;
  if ((bounds.from ?? 0) > end) return [heading("Treasury report", "#reports"), datesForm(dates), note("plain", `That period has not begun. The region's time is ${until}.`)];
  const rows = await readDays(account, bounds, end, signal);
  const total = (/** @type {number} */ column) => rows.reduce((sum, { amounts }) => sum + amounts[column], 0);
  const closings = rows.map(({ amounts }) => amounts[flows.length + 1]);
  const save = () => saveCSV(`treasury-${rows[0].date}-to-${dateOf(end)}.csv`, [columns, ...rows.map(({ date, amounts }) => [date, ...amounts.map(money.plain)])]);
  return [
    heading("Treasury report", "#reports"),
    h(
      "div.thirds",
      datesForm(dates),
      h(
        "section.card.stack",
        facts(
          ["Opening balance", money.format(rows[0].amounts[0])],
          ...flows.map((_, i) => [capital(columns[i + 2]), total(i + 1) && money.format(total(i + 1))]),
          ["Closing balance", money.format(closings[rows.length - 1])],
        ),
        h("button.quiet", { type: "button", onclick: save }, "Download as CSV"),
      ),
    ),
    section({
      Title: `The treasury of ${network.here.title}`,
      Note: `From ${rows[0].date} to ${until}. Days are those of this device's time zone, ${Intl.DateTimeFormat().resolvedOptions().timeZone}.`,
      Plot: linePlot(rows.map(({ date }) => date), closings),
      Head: columns.map((Text, i) => ({ Text, IsAmount: i > 0 })),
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
