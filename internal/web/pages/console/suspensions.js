// @ts-check
// The region's officers, and the suspension of one whose key may be stolen.

import { newPart, sendAll, Signer } from "/console/spending.js";
import { concat, fromHex, u32 } from "/lib/bytes.js";
import { consentForm } from "/lib/consent.js";
import { h, show } from "/lib/dom.js";
import { fingerprint } from "/lib/keys.js";
import { badge, facts, form, heading, note } from "/lib/parts.js";
import { declined } from "/lib/problem.js";
import { link, replace } from "/lib/router.js";
import { poll } from "/lib/wait.js";
import { moment } from "/lib/words.js";

/** @typedef {import("/console/sections.js").Console} Console */
/** @typedef {{ key: string, offices: string[], suspensions: number, suspended_at?: number, by?: string[] }} Officer */
/** @typedef {{ id: string, officer: string, after: number, by: string }} Asked A request that was made in this browser. */

/** @param {Console} app @returns {Promise<Officer[]>} */
const readAll = async ({ network, keys }) => (await network.here.ask("/v1/officers", { key: keys.approver })).officers;

/** @param {Console} app @param {(all: Asked[]) => Asked[]} change */
const changeKept = ({ network }, change) => network.shelf.update("suspensions", (/** @type {Asked[]} */ all = []) => change(all));

/** Those whom this browser asked to suspend, and of which the region now knows nothing. @param {Console} app @param {Officer[]} all */
async function forgotten({ network }, all) {
  /** @type {Asked[]} */
  const kept = (await network.shelf.get("suspensions")) ?? [];
  return all.filter(
    ({ key, suspensions, suspended_at, by = [] }) => !suspended_at && kept.some((asked) => asked.officer === key && suspensions <= asked.after && !by.includes(asked.by)),
  );
}

const nameOf = (/** @type {Officer} */ { offices, key }) => `${offices.join(" and ")} ${fingerprint(key)}`;

/** @param {Officer} officer @returns {[tone: string, state: string, detail: string]} */
function standing({ suspended_at, suspensions, by = [] }) {
  const signers = by.map(fingerprint).join(" and ");
  if (suspended_at) return ["bad", "Suspended", `Since ${moment(suspended_at)}, by ${signers}. It is suspension ${suspensions} of this key.`];
  return by.length ? ["wait", "Still serves", `${signers} has asked for a suspension. It takes a second officer, within a day.`] : ["good", "Serves", ""];
}

/** @param {Console} app @param {AbortSignal} signal */
export function officersBadge(app, signal) {
  const element = h("span");
  poll(signal, 15_000, async () => {
    const all = await readAll(app);
    const needsWord = all.some(({ by, suspended_at }) => by && !suspended_at) || (await forgotten(app, all)).length > 0;
    show(element, needsWord ? badge("wait", "Suspension asked for") : all.some(({ suspended_at }) => suspended_at) && badge("bad", "Key suspended"));
  });
  return element;
}

/** @param {Console} app */
export async function officers(app) {
  const all = await readAll(app);
  const lost = await forgotten(app, all);
  const isBound = all.some(({ suspended_at, by }) => suspended_at && by?.includes(app.keys.approver.id));
  /** @param {Officer} officer */
  function row(officer) {
    const [tone, state, detail] = standing(officer);
    const maySuspend = !isBound && !officer.suspended_at && officer.key !== app.keys.approver.id && !officer.by?.includes(app.keys.approver.id);
    return h(
      "li.row",
      h("span.what", h("b", nameOf(officer), " ", badge(tone, state)), h("small", detail)),
      maySuspend && h("a", { href: link("suspend", { key: officer.key }) }, `Suspend ${fingerprint(officer.key)}`),
    );
  }
  /** @param {Officer} officer */
  const warning = (officer) => [
    note("bad", `The ${nameOf(officer)} is not suspended, though that was asked for here. A restore has forgotten it, or no second officer asked in time. Ask again if it is still wanted.`),
    form(() => changeKept(app, (kept) => kept.filter((asked) => asked.officer !== officer.key)).then(() => replace("officers", {})), h("button.quiet", "It is no longer wanted")),
  ];
  return [heading("Officers"), lost.map(warning), isBound && note("plain", "You can sign no other suspension until the trustees have decided yours."), h("ul.card.rows", all.map(row))];
}

/** The request is kept first, because it may be in force though no answer comes. @param {Console} app @param {Officer} officer */
async function askForSuspension(app, { key, suspensions }) {
  const { network, keys } = app;
  await network.here.catchUp();
  const { id, body } = newPart(concat([45], fromHex(key), u32(suspensions)));
  const bytes = await new Signer(network, keys.approver, network.here.generation).sign(id, body);
  await changeKept(app, (kept) => [...kept, { id, officer: key, after: suspensions, by: keys.approver.id }]);
  const [problem] = await sendAll(network, keys.approver, [bytes], () => bytes);
  if (!problem || problem.code === "already_suspended") return;
  if (!declined(problem)) throw new Error(`${problem.message} It is safe to try again.`, { cause: problem });
  await changeKept(app, (kept) => kept.filter((asked) => asked.id !== id));
  throw problem;
}

/** @param {Console} app @param {{ key: string }} query @param {AbortSignal} signal */
export async function suspend(app, { key }, signal) {
  const officer = (await readAll(app)).find((listed) => listed.key === key);
  if (!officer || officer.suspended_at) return officers(app);
  const ask = () => askForSuspension(app, officer).then(() => signal.aborted || replace("officers", {}));
  return [
    heading("Suspend an officer", "#officers"),
    h(
      "section.card.stack",
      facts(["Office", officer.offices.join(" and ")], ["Key", fingerprint(officer.key)]),
      note("plain", "Once two officers have asked, the key can do nothing here. Only the trustees can undo that, and until they decide you can sign no other suspension."),
      consentForm(ask, { consent: "I have checked that this key may be stolen", signal }, h("button", officer.by ? "Suspend it now" : "Ask for its suspension")),
    ),
  ];
}
