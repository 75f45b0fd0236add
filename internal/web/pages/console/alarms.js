// @ts-check

import { h } from "/lib/dom.js";
import { note } from "/lib/parts.js";
import { sentence } from "/lib/words.js";

/**
 * @typedef {"now" | "today" | "soon"} Urgency
 * @typedef {{ code: string, detail: string, urgency?: Urgency, next?: string }} Alarm
 * @typedef {{ id: number, api: string, up: boolean, own?: { site?: string, alarms?: Alarm[] } }} Member
 */

/** The most urgent comes first. A node of level 1 gives none. */
export const urgencies = { now: "Act now", today: "Act today", soon: "Act this week" };

export const rank = (/** @type {{ urgency?: Urgency }} */ { urgency = "today" }) => Object.keys(urgencies).indexOf(urgency);

/** @param {Member} member */
function machine({ id, api, own }) {
  const host = api.slice(0, api.lastIndexOf(":"));
  return `node ${id} (${host}${own?.site ? `, at ${own.site}` : ""})`;
}

/**
 * The alarm for a node that is down, which it cannot raise itself.
 *
 * @param {Member} member
 * @param {number} up how many of the five are
 * @returns {Alarm}
 */
function outage({ id }, up) {
  const detail = `node ${id} is not answering`;
  const check = "Check its power and network, and read `journalctl -u islandline` there.";
  if (up > 3) return { code: "node_down", detail, urgency: "today", next: `${check} If it is dead, replace it.` };
  return { code: up === 3 ? "region_at_risk" : "region_down", detail, urgency: "now", next: `${check} Stop no other node.` };
}

/**
 * Each alarm once, with its machines, its urgency and its next step.
 *
 * @param {Member[]} members
 */
export function alarmNotes(members) {
  const up = members.filter((member) => member.up).length;
  /** @type {Map<string, Alarm & { machines: string[] }>} */
  const raised = new Map();
  for (const member of members) {
    for (const alarm of member.up ? (member.own?.alarms ?? []) : [outage(member, up)]) {
      const earlier = raised.get(alarm.detail);
      raised.set(alarm.detail, { ...earlier, ...alarm, machines: [...(earlier?.machines ?? []), machine(member)] });
    }
  }
  return [...raised.values()]
    .sort((a, b) => rank(a) - rank(b))
    .map(({ code, detail, urgency = "today", next = "See the runbook.", machines }) =>
      note(
        urgency === "now" ? "bad" : "wait",
        h("b", `${urgencies[urgency] ?? urgencies.today}. ${sentence(detail)}`),
        ` Alarm ${code}, on ${machines.length === members.length ? "every node" : machines.join(", ")}. `,
        next.split("`").map((part, i) => (i % 2 ? h("code", part) : part)),
      ),
    );
}
