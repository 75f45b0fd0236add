// @ts-check

import { rank, urgencies } from "/console/alarms.js";
import { askReports, reportFindings } from "/console/region-reports.js";
import { h, show } from "/lib/dom.js";
import { badge, heading } from "/lib/parts.js";
import { poll, sleep } from "/lib/wait.js";
import { span } from "/lib/words.js";

/**
 * @typedef {import("/console/alarms.js").Alarm} Alarm
 * @typedef {{ node: number, ready: boolean, full?: boolean, alarms?: Alarm[], overview?: { alarms: Alarm[], lacks_history?: boolean },
 *   lacked_volumes?: unknown[], lineage?: string, replacing?: boolean,
 *   peers?: { id: number, last_heard?: number }[], time: number }} Status
 * @typedef {{ code: string, urgency?: import("/console/alarms.js").Urgency, nodes: number[] }} Raised
 * @typedef {{ at: number, ready: number, alarmsSeen: boolean, alarms: Raised[], trouble?: string }} Health what a region's nodes said `at` one time
 * @typedef {import("/console/region-reports.js").Report} Report
 * @typedef {{ region: any, health?: Health, current?: boolean, heard?: number, report?: Report }} Row `current` is undefined until it has been asked
 */

// Each round is five requests to every region, over the satellite.
const askEvery = 60_000;
// Regions are asked in turn. A slow computer that sent all 240 requests at once would time them out before it read
// any answer, and call sound regions down. A silent region holds up the next for this long.
const longestTurn = 250;

/**
 * Every region's health as it last told this browser or reported to this region, the worst first.
 *
 * @param {{ network: any, keys: { overseer: any } }} app
 * @param {unknown} _
 * @param {AbortSignal} signal
 */
export function regions({ network, keys }, _, signal) {
  /** @type {Row[]} */
  const rows = network.regions.map((/** @type {any} */ region) => ({ region }));
  const body = h("tbody");
  const draw = () => show(body, [...rows].sort((a, b) => order(a) - order(b)).map(line));
  const nameOf = (/** @type {Row} */ row) => `health/${row.region.id}`;

  async function askAll() {
    await Promise.allSettled(rows.map(async (row) => (row.health ??= await network.shelf.get(nameOf(row)))));
    for (const row of rows) {
      if (!signal.aborted) await Promise.race([update(row).catch(console.debug), sleep(longestTurn)]);
    }
  }

  /** @param {Row} row */
  async function update(row) {
    const statuses = await askNodes(row.region, keys.overseer, signal);
    row.current = statuses.length > 0;
    if (row.current) row.health = healthOf(row.region.nodes, statuses);
    for (const { peers = [], time } of statuses) {
      for (const { id, last_heard: heard } of peers) {
        const peer = rows.find(({ region }) => region.id === id);
        if (peer && heard) peer.heard = Math.max(peer.heard ?? 0, Date.now() - (time - heard));
      }
    }
    if (row.current) await network.shelf.put(nameOf(row), row.health);
  }
  poll(signal, askEvery, askAll);
  poll(signal, askEvery, async () => {
    const reports = await askReports(network.here, keys.overseer, signal);
    for (const row of rows) row.report = reports.get(row.region.name) ?? row.report;
  });
  poll(signal, 1000, async () => void draw());

  const columns = ["Island", "Answered", "Last word", "Nodes ready", "Health"].map((name) => h("th", { scope: "col" }, name));
  return [
    heading("All regions"),
    h(
      "section.card.stack",
      h("div.scroll.whole", { tabindex: 0, role: "group", "aria-label": "Table of regions" }, h("table", h("thead", h("tr", columns)), body)),
      h("p.aside", "A region that is out of reach is shown as it last reported, by link or by boat, or as it last answered this browser."),
    ),
  ];
}

/**
 * @param {any} region
 * @param {unknown} key
 * @param {AbortSignal} signal
 * @returns {Promise<Status[]>} one for each node that answers
 */
async function askNodes(region, key, signal) {
  const asked = await Promise.allSettled(
    region.doors.map((/** @type {string} */ door) => region.attempt("/v1/status", { key, door, signal })),
  );
  const answers = asked.flatMap((answer) => (answer.status === "fulfilled" && answer.value.region === region.name ? [answer.value] : []));
  return [...new Map(answers.map((status) => [status.node, status])).values()].sort((a, b) => a.node - b.node);
}

/**
 * @param {{ id: number }[]} members
 * @param {Status[]} statuses
 * @returns {Health}
 */
function healthOf(members, statuses) {
  const out = members.map(({ id }) => id).filter((id) => !statuses.some(({ node, ready }) => node === id && ready));
  /** @type {Map<string, Raised>} */
  const raised = new Map();
  if (out.length) {
    const silent = statuses.length < members.length;
    const code = out.length > 2 ? "region_down" : out.length === 2 ? "region_at_risk" : silent ? "node_down" : "node_waiting";
    raised.set(code, { code, urgency: out.length > 1 ? "now" : "today", nodes: out });
  }
  for (const { node, alarms = [], overview } of statuses) {
    for (const { code, urgency } of overview?.alarms ?? alarms) {
      raised.set(code, { code, urgency, nodes: [...new Set([...(raised.get(code)?.nodes ?? []), node])] });
    }
  }
  return {
    at: Date.now(),
    ready: members.length - out.length,
    alarmsSeen: statuses.every(({ full, overview }) => full || overview),
    alarms: [...raised.values()].sort((a, b) => rank(a) - rank(b)),
    trouble: troubleIn(statuses),
  };
}

/** What is wrong though no node may raise an alarm for it. */
function troubleIn(/** @type {Status[]} */ statuses) {
  if (new Set(statuses.map(({ lineage }) => lineage).filter(Boolean)).size > 1) return "Its nodes' lineages differ";
  if (statuses.some((status) => status.lacked_volumes?.length || status.overview?.lacks_history)) return "Not every node has all of its history";
  return statuses.some(({ replacing }) => replacing) ? "It has not finished replacing a node" : undefined;
}

/**
 * What to go by: a region's answer, or its report if that is newer and it has not just answered. Its silence counts either way.
 *
 * @param {Row} row
 */
function newest({ health, current, report }) {
  if (current && health?.alarmsSeen) return { health };
  if (report?.made && (current || report.made > (health?.at ?? 0))) return { report };
  return { health, report: report && { ...report, made: undefined, alarms: report.alarms.filter(({ code }) => code === "region_silent") } };
}

/** Urgent alarms come first, and regions that are known to be healthy last. */
function order(/** @type {Row} */ row) {
  const [{ health, report }, { current }] = [newest(row), row];
  const alarms = [...(health?.alarms ?? []), ...(report?.alarms ?? [])];
  if (alarms.length) return Math.min(...alarms.map(rank));
  return current && health?.alarmsSeen && !health.trouble ? 4 : 3;
}

/** @param {Row} row */
function line(row) {
  const [{ health, report }, { region, current, heard }] = [newest(row), row];
  const ready = health?.ready ?? (report?.made && report.nodes_ready);
  const ago = (/** @type {number | undefined} */ time) => (time ? `${span(Date.now() - time)} ago` : "Never");
  const cells = [ago(row.health?.at), ago(Math.max(heard ?? 0, row.health?.at ?? 0, row.report?.made ?? 0)), ready === undefined ? "Unknown" : `${ready} of ${region.nodes.length}`];
  const reach = !current && badge("plain", current === undefined ? "Asking…" : "Out of reach");
  return h(
    "tr",
    h("th", { scope: "row" }, region.title),
    cells.map((cell) => h("td", cell)),
    h("td", reach, health && findings(health, current), report && reportFindings(report)),
  );
}

/**
 * @param {Health} health
 * @param {boolean | undefined} current
 */
function findings({ alarms, alarmsSeen, trouble }, current) {
  const one = (/** @type {Raised} */ { code, urgency = "today", nodes }) =>
    h("div", badge(urgency === "now" ? "bad" : "wait", urgencies[urgency] ?? urgencies.today), ` ${code}, on node ${nodes.join(", ")}`);
  return [
    alarms.map(one),
    !alarmsSeen && h("div", "Its own alarms are not shown to this key"),
    trouble && h("div", trouble),
    alarmsSeen && !alarms.length && !trouble && (current ? badge("good", "No alarm") : h("div", "No alarm then")),
  ];
}
