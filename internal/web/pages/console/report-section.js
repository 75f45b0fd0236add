// @ts-check
// Draws one report: its plot and its table.

import { h, svg } from "/lib/dom.js";
import * as money from "/lib/money.js";

/** @typedef {{ X: number, Y: number, Width: number, Height: number }} Box */
/** @typedef {{ X: number, Y: number, Anchor: string, Text: string }} Label */
/** @typedef {{ Title: string, Height: number, Rules: Box[], Bars: Box[], Line: string, Labels: Label[] }} Plot 800 wide */
/** @typedef {{ Text: string, IsAmount: boolean }} Cell */
/** @typedef {{ Title: string, Note: string, File?: string, Plot?: Plot, Head: Cell[], Rows?: Cell[][] }} Section */

const mostUnscrolled = 40;

/** @param {string[]} dates @param {number[]} values @returns {Plot} */
export function linePlot(dates, values) {
  const [left, width, bottom, height] = [140, 610, 215, 200];
  const peak = values.reduce((most, value) => Math.max(most, value), 1);
  const x = (/** @type {number} */ i) => left + (width * (i + 0.5)) / values.length;
  const y = (/** @type {number} */ value) => bottom - (height * value) / peak;
  const levels = [0, peak];
  const ticks = [...dates.keys()].filter((i) => i % Math.ceil(dates.length / 6) === 0);
  const last = values.length - 1;
  return {
    Title: `Balance at the end of each day, in ${money.code()}`,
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
export function section({ Title, Note, File, Plot, Head, Rows }) {
  const cells = (/** @type {string} */ tag, /** @type {Cell[]} */ row) => h("tr", row.map(({ Text, IsAmount }) => h(IsAmount ? tag : `${tag}.words`, h("bdi", String(Text)))));
  const table = Rows && h("table.report", h("thead", cells("th", Head)), h("tbody", Rows.map((row) => cells("td", row))));
  return h(
    "section.card.stack",
    h("h2", String(Title)),
    h("p", String(Note), File && ` The whole table is in ${File}.`),
    Plot && figure(Plot),
    table ? h(Rows.length > mostUnscrolled ? "div.scroll" : "div.scroll.whole", { tabindex: 0, role: "group", "aria-label": Title }, table) : h("p", "There are none."),
  );
}

/** @param {Plot} plot */
function figure({ Title, Height, Rules, Bars, Line, Labels }) {
  const boxes = (/** @type {string} */ tag, /** @type {Box[]} */ all) => all.map((box) => svg(tag, { x: box.X, y: box.Y, width: box.Width, height: box.Height }));
  return [
    h("b", String(Title)),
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
