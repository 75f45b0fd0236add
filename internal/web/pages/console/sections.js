// @ts-check
// The console's sections, beside its overview. To add one, write its screens in a file of its own, and list it here.

import { approvals, approvalsBadge, proposal } from "/console/approvals.js";
import { collect } from "/console/collections.js";
import { claim } from "/console/desk-claim.js";
import { invitations } from "/console/desk-invitations.js";
import { member, statement } from "/console/desk-member.js";
import { recover, secondRegistrar } from "/console/desk-recovery.js";
import { desk, deskBadge, record } from "/console/desk.js";
import { askBack, giveBack } from "/console/mistakes.js";
import { reports, treasuryReport } from "/console/reports.js";
import { roll } from "/console/roll.js";
import { officers, officersBadge, suspend } from "/console/suspensions.js";
import { treasury } from "/console/treasury.js";
import { h } from "/lib/dom.js";
import { heading, note } from "/lib/parts.js";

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
  { title: "Treasury", role: "treasurer", screens: { treasury, "ask-back": askBack, "give-back": giveBack } },
  { title: "Rent and dues", role: "treasurer", screens: { collect } },
  { title: "Approvals", role: "approver", screens: { approvals, proposal }, badge: approvalsBadge },
  { title: "Members", role: "registrar", screens: { desk, member, statement, recover, "second-registrar": secondRegistrar, claim, invitations }, badge: deskBadge },
  { title: "Bring in members", role: "approver", screens: { roll } },
  { title: "Registrars' record", role: "approver", screens: { record } },
  { title: "Officers", role: "approver", screens: { officers, suspend }, badge: officersBadge },
  { title: "Reports", role: "overseer", screens: { reports, "treasury-report": treasuryReport } },
];

const keyNames = { overseer: "an operator's or a treasurer's", treasurer: "a treasurer's", registrar: "a registrar's", approver: "a treasurer's or a registrar's" };

/** @param {Section} section @param {Screen} screen @returns {Screen} */
const guarded =
  ({ title, role }, screen) =>
  (app, query, signal) =>
    app.keys[role] ? screen(app, query, signal) : [heading(title), note("plain", `This needs ${keyNames[role]} key. `, h("a", { href: "#sign-in" }, "Add one"))];

export const sectionScreens = Object.fromEntries(
  sections.flatMap((section) => Object.entries(section.screens).map(([name, screen]) => [name, guarded(section, screen)])),
);

/** @param {Console} app @param {AbortSignal} signal */
export function sectionLinks(app, signal) {
  const open = sections.filter(({ role }) => app.keys[role]);
  const link = (/** @type {Section} */ { title, screens, badge }) => h("a.button.quiet", { href: `#${Object.keys(screens)[0]}` }, title, badge?.(app, signal));
  return open.length > 0 && h("nav.sections", { "aria-label": "Sections" }, open.map(link));
}
