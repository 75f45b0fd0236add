import { samplesKept } from "/console/watch.js";
import { h, svg } from "/lib/dom.js";

const height = 100;

/** Plots the last two minutes from zero. An undefined value is a gap. */
export function plot(values, format, isCurrent) {
  const known = values.filter((value) => value !== undefined);
  const peak = Math.max(0, ...known);
  const runs = [[]];
  values.forEach((value, i) => {
    if (value === undefined) runs.push([]);
    else runs.at(-1).push([samplesKept - values.length + i + 1, height - (0.94 * height * value) / (peak || 1)]);
  });
  const shapes = runs
    .filter((run) => run.length)
    .map((run) => [
      svg("path.area", { d: `M${run[0][0]} ${height}L${run.join("L")}V${height}z` }),
      svg("path.line", { d: `M${run.join("L")}h0` }),
    ]);
  return [
    h(
      "p.reading",
      h("b", values.at(-1) === undefined ? "–" : format(values.at(-1))),
      h("small", peak ? `peak ${format(peak)} in 2 min` : isCurrent && "no payments lately"),
    ),
    svg(
      "svg.plot",
      { viewBox: `0 0 ${samplesKept} ${height}`, preserveAspectRatio: "none", "aria-hidden": "true" },
      shapes,
    ),
  ];
}
