// @ts-check
// What each region last signed about its health, which may have come by boat.

import { urgencies } from "/console/alarms.js";
import { h } from "/lib/dom.js";
import { badge } from "/lib/parts.js";
import { span } from "/lib/words.js";

/**
 * @typedef {{ code: string, urgency: import("/console/alarms.js").Urgency, since?: number }} Reported
 * @typedef {{ region: string, made?: number, nodes_ready: number, alarms: Reported[] }} Report
 */

/**
 * Takes the newest that any of a region's nodes has, since one may have been away.
 *
 * @param {any} region
 * @param {unknown} key
 * @param {AbortSignal} signal
 * @returns {Promise<Map<string, Report>>} by the region's name, with times by this browser's clock
 */
export async function askReports(region, key, signal) {
  const asked = await Promise.allSettled(region.doors.map((/** @type {string} */ door) => region.attempt("/v1/regions", { key, door, signal })));
  /** @type {Map<string, Report>} */
  const newest = new Map();
  for (const answer of asked) {
    if (answer.status !== "fulfilled") continue;
    const local = (/** @type {number | undefined} */ time) => time && Date.now() - (answer.value.time - time);
    for (const report of /** @type {Report[]} */ (answer.value.regions)) {
      const made = local(report.made);
      if ((made ?? 0) < (newest.get(report.region)?.made ?? 0)) continue;
      newest.set(report.region, { ...report, made, alarms: report.alarms.map((alarm) => ({ ...alarm, since: local(alarm.since) })) });
    }
  }
  return newest;
}

/** @param {Report} report */
export function reportFindings({ made, alarms }) {
  const ago = (/** @type {number} */ time) => `${span(Math.max(0, Date.now() - time))} ago`;
  const one = (/** @type {Reported} */ { code, urgency, since }) =>
    h("div", badge(urgency === "now" ? "bad" : "wait", urgencies[urgency]), ` ${code}${since ? `, raised ${ago(since)}` : ""}`);
  return [made && h("div", `Reported ${ago(made)}${alarms.length ? ":" : ", with no alarm"}`), alarms.map(one)];
}
