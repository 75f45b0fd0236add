// @ts-check

import { h } from "/lib/dom.js";
import { note } from "/lib/parts.js";
import { sentence, t, told } from "/lib/words.js";

/**
 * @typedef {"now" | "today" | "soon"} Urgency
 * @typedef {{ code: string, detail: string, urgency?: Urgency, next?: string }} Alarm
 * @typedef {{ id: number, api: string, up: boolean, own?: { site?: string, alarms?: Alarm[] } }} Member
 */

/** The most urgent comes first. A node of level 1 gives none. */
export const urgencies = { now: t("Act now"), today: t("Act today"), soon: t("Act this week") };

export const rank = (/** @type {{ urgency?: Urgency }} */ { urgency = "today" }) => Object.keys(urgencies).indexOf(urgency);

/** @param {Member} member */
function machine({ id, api, own }) {
  const host = api.slice(0, api.lastIndexOf(":"));
  return own?.site ? t("node {node} ({host}, at {site})", { node: id, host, site: own.site }) : t("node {node} ({host})", { node: id, host });
}

/**
 * The alarm for a node that is down, which it cannot raise itself.
 *
 * @param {Member} member
 * @param {number} up how many of the five are
 * @returns {Alarm}
 */
function outage({ id }, up) {
  const detail = t("node {node} is not answering", { node: id });
  const check = t("Check its power and network, and read `journalctl -u islandline` there.");
  if (up > 3) return { code: "node_down", detail, urgency: "today", next: `${check} ${t("If it is dead, replace it.")}` };
  return { code: up === 3 ? "region_at_risk" : "region_down", detail, urgency: "now", next: `${check} ${t("Stop no other node.")}` };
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
    .map(({ code, detail, urgency = "today", next = t("See docs/operate.md."), machines }) =>
      note(
        urgency === "now" ? "bad" : "wait",
        h("b", `${urgencies[urgency] ?? urgencies.today}. ${sentence(detail)}`),
        " ",
        machines.length === members.length ? t("Alarm {code}, on every node.", { code }) : t("Alarm {code}, on {nodes}.", { code, nodes: machines.join(", ") }),
        " ",
        told(next).split("`").map((part, i) => (i % 2 ? h("code", part) : part)),
      ),
    );
}
