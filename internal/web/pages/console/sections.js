// @ts-check
// The console's sections, beside its overview. To add one, write its screens in a file of its own, and list it here.

import { approvals, approvalsBadge, proposal } from "/console/approvals.js";
import { invitations } from "/console/desk-invitations.js";
import { member, statement } from "/console/desk-member.js";
import { recover, secondRegistrar } from "/console/desk-recovery.js";
import { desk, deskBadge, record } from "/console/desk.js";
import { askBack, giveBack } from "/console/mistakes.js";
import { reports, treasuryReport } from "/console/reports.js";
import { roll } from "/console/roll.js";
import { treasury } from "/console/treasury.js";
import { h } from "/lib/dom.js";
import { heading, note } from "/lib/parts.js";
import { t } from "/lib/words.js";

/** @typedef {{ network: any, keys: any }} Console */
/** @typedef {(app: Console, query: any, signal: AbortSignal) => unknown} Screen */

/**
 * @typedef {object} Section
 * @property {string} title
 * @property {"overseer" | "treasurer" | "registrar" | "approver"} role the key that it needs
 * @property {Record<string, Screen>} screens by their names in the address. The first is the one that is linked to
 * @property {(app: Console, signal: AbortSignal) => Element} [badge] stands beside its link
 */

/** @type {Section[]} */
const sections = [
  { title: t("Treasury"), role: "treasurer", screens: { treasury, "ask-back": askBack, "give-back": giveBack } },
  { title: t("Approvals"), role: "approver", screens: { approvals, proposal }, badge: approvalsBadge },
  { title: t("Members"), role: "registrar", screens: { desk, member, statement, recover, "second-registrar": secondRegistrar, invitations }, badge: deskBadge },
  { title: t("Registrars' record"), role: "approver", screens: { record } },
  { title: t("Reports"), role: "overseer", screens: { reports, "treasury-report": treasuryReport } },
  { title: t("Bring in members"), role: "approver", screens: { roll } },
];

const needs = {
  overseer: t("This needs an operator's or a treasurer's key."),
  treasurer: t("This needs a treasurer's key."),
  registrar: t("This needs a registrar's key."),
  approver: t("This needs a treasurer's or a registrar's key."),
};

/** @param {Section} section @param {Screen} screen @returns {Screen} */
const guarded =
  ({ title, role }, screen) =>
  (app, query, signal) =>
    app.keys[role] ? screen(app, query, signal) : [heading(title), note("plain", needs[role], " ", h("a", { href: "#sign-in" }, t("Add one")))];

export const sectionScreens = Object.fromEntries(
  sections.flatMap((section) => Object.entries(section.screens).map(([name, screen]) => [name, guarded(section, screen)])),
);

/** @param {Console} app @param {AbortSignal} signal */
export function sectionLinks(app, signal) {
  const open = sections.filter(({ role }) => app.keys[role]);
  const link = (/** @type {Section} */ { title, screens, badge }) => h("a.button.quiet", { href: `#${Object.keys(screens)[0]}` }, title, badge?.(app, signal));
  return open.length > 0 && h("nav.sections", { "aria-label": t("Sections") }, open.map(link));
}
