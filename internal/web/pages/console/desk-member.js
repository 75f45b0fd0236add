// @ts-check
// One member's account, as a registrar sees it, and her statement.

import { ask, bodies, give, letGo, protect, search, signOrder } from "/console/desk-orders.js";
import { consentForm } from "/lib/consent.js";
import { saveCSV, statementRows } from "/lib/csv.js";
import { h, show } from "/lib/dom.js";
import { memoOn } from "/lib/mistakes.js";
import * as money from "/lib/money.js";
import { naming } from "/lib/orders.js";
import { badge, facts, field, form, heading, memoText, note } from "/lib/parts.js";
import { balances, boundsOf, dateOf, mostLines, readLines, sum } from "/lib/period.js";
import { link, replace } from "/lib/router.js";
import { capital, count, moment } from "/lib/words.js";

/** @typedef {import("/console/sections.js").Console} Console */
/** @typedef {import("/lib/period.js").Line} Line */

/**
 * @typedef {object} Held An account, as the registry has it.
 * @property {string} address
 * @property {number} account its number
 * @property {string} last_freeze
 * @property {string} last_recovery
 * @property {"freeze" | "recovery"} [latest]
 * @property {string} [name]
 * @property {boolean} [frozen]
 * @property {boolean} [closed]
 * @property {boolean} [unclaimed]
 * @property {string} [number] under which an unclaimed account was opened, if its card has it
 * @property {string} [claimed_by]
 * @property {string} [home]
 * @property {string} [history]
 * @property {{ by: string, errand: string, text?: string, key: string, order: string }} [handover]
 */

/** @param {Console} app @param {string} address @returns {Promise<Held>} */
export async function readMember(app, address = "") {
  const { number } = app.network.locate(address);
  const held = await ask(app, encodeURIComponent(address));
  // A node of level 1 does not say.
  if (held.exists === false || number === 0) throw new Error(`${app.network.here.title} has no such member.`);
  return { ...held, address, account: number };
}

/** @param {Held} held */
export const whose = ({ name, number, address, home }) => facts(["Name", name], ["Member number", number], ["Address", address], ["Travel purse of", home]);

/** One registrar can write any card, so an account from a roll goes to nobody while its card has another number. @param {Held} held */
export function checkCard({ unclaimed, number }) {
  if (unclaimed && !number)
    throw new Error("This account's card lacks the member number that it was opened under, so it may be a namesake's. Opening the roll again puts the cards back.");
}

/**
 * The registry shows a freeze or a recovery whose receipt the region still withholds. This is the warning that goes with it.
 *
 * @param {Console} app
 * @param {Held} held
 */
export async function unconfirmed({ network }, { frozen, last_recovery }) {
  if (!frozen && /^0*$/.test(last_recovery)) return false;
  const isSafe = await network.here.ask("/v1/copied").then(
    (/** @type {{ copied: boolean, awaited?: boolean }} */ { copied, awaited }) => copied || !awaited,
    (/** @type {Error & { code?: string }} */ problem) => problem.code === "not_found", // A node that lacks the route waits for no follower.
  );
  return !isSafe && note("wait", `The backup follower is not known to have this account's last ${frozen ? "freeze or recovery" : "recovery"}, so a restore may undo it. Tell the operator.`);
}

/** @param {Console} app @param {Held} held */
export async function freeze(app, { address, account, history }) {
  const named = await naming({ region: app.network.here, key: app.keys.registrar, address }, "freeze");
  const { bytes } = await signOrder(app, named(bodies.freeze(account)));
  await protect(app, { address, what: "freeze", bytes, history });
}

/** It lifts only the freeze that was shown. @param {Console} app @param {Held} held */
export async function thaw(app, { address, account, last_freeze }) {
  await give(app, bodies.thaw(account, last_freeze));
  await letGo(app, { address, what: "freeze" });
}

/** A second registrar may have signed since the page was drawn. @param {Console} app @param {Held} held */
async function withdraw(app, { address, account, last_recovery }) {
  const isTooLate = async () => (await readMember(app, address)).last_recovery !== last_recovery;
  if (!(await isTooLate())) await give(app, bodies.withdrawHandover(account)).catch((problem) => problem.code === "superseded" || Promise.reject(problem));
  if (await isTooLate()) throw new Error("Too late: a second registrar has signed, and the account has been handed over. To stop the new key, freeze the account.");
}

/** @param {Console} app @param {{ address: string }} query @param {AbortSignal} signal */
export async function member(app, { address }, signal) {
  const held = await readMember(app, address);
  const { frozen, closed, handover } = held;
  const advice = held.latest === "recovery" ? "It has been recovered since it was frozen." : "If a lost phone still has its key, recover it before you thaw it.";
  /** @param {() => Promise<unknown>} act @param {string} consent @param {string} words @param {Element} button */
  const change = (act, consent, words, button) =>
    h("section.card", consentForm(() => act().then(() => signal.aborted || replace("member", { address })), { consent, signal }, h("p", words), button));
  const onward = (/** @type {string} */ screen, /** @type {string} */ label, more = {}) => h("a.button.quiet", { href: link(screen, { address, ...more }) }, label);
  return [
    heading("Member", "#desk"),
    h("section.card.stack", whose(held), h("p", frozen && badge("bad", "Frozen"), " ", closed && badge("bad", "Closed to payments"), !frozen && !closed && badge("good", "Open"), " ", held.unclaimed && badge("wait", "Not claimed yet"))),
    held.unclaimed && h("a.button", { href: "#claim" }, "Accept her claim"),
    await unconfirmed(app, held),
    handover && [
      note(
        "wait",
        `The ${handover.errand} of this account waits for a second registrar. `,
        frozen ? "A thaw does not end it. " : "The account is not frozen meanwhile. ",
        h("a", { href: link("second-registrar", { address }) }, "Go on with it"),
      ),
      change(() => withdraw(app, held), "The account is not to be handed over", "Once it is withdrawn, the first signature no longer counts.", h("button.quiet", `Withdraw the ${handover.errand}`)),
    ],
    frozen
      ? change(() => thaw(app, held), "No lost phone can still use this account", `${closed ? "It cannot spend." : "It can be paid, but cannot spend."} ${advice}`, h("button.quiet", "Thaw the account"))
      : change(() => freeze(app, held), "This is the member's account", "A freeze stops spending here at once, and in travel purses by the next link or boat.", h("button", "Freeze the account")),
    h("div.buttons", onward("recover", "Recover to a new phone"), onward("statement", "Statement"), onward("recover", "Hand to an heir", { heir: "yes" })),
    cardForm(app, held),
    !closed &&
      h(
        "details",
        h("summary", "Close the account"),
        change(() => give(app, bodies.close(held.account)), "I mean to close it for good", "Nobody can pay it again. Its keys can still pay out what it holds.", h("button.quiet", "Close for good")),
      ),
  ];
}

/** Nothing else on the screen waits for it. @param {Console} app @param {Held} held */
function cardForm(app, { address, account }) {
  const element = h("section.card.stack", h("p.loading", "Reading the card…"));
  const saved = h("p.aside", { role: "status" });
  /** @param {Record<string, string>} fields */
  async function save({ number, phone }) {
    show(saved);
    const isPhone = /^\+?[\d\s()./-]+$/.test(phone.trim()) && phone.replace(/\D/g, "").replace(/^0+/, "").length >= 6;
    if (phone.trim() && !isPhone) throw new Error("Give one phone number, of at least 6 digits.");
    await give(app, bodies.card(account, number.trim(), phone.trim()));
    show(saved, "Saved.");
  }
  search(app, address).then(
    ({ members: [{ number, phone }] }) =>
      show(
        element,
        form(save, h("div.pair", field("Member number", { name: "number", value: number }), field("Phone", { name: "phone", type: "tel", value: phone })), saved, h("button.quiet", "Save the card")),
      ),
    (problem) => show(element, note("wait", `The member number and phone cannot be shown. ${problem.message}`)),
  );
  return element;
}

/** @param {Console} app @param {{ address: string }} query @param {AbortSignal} signal */
export async function statement(app, { address }, signal) {
  const held = await readMember(app, address);
  const { here } = app.network;
  const account = { ask: (/** @type {string} */ path) => here.ask(`/v1/accounts/${address}${path}`, { key: app.keys.registrar }) };
  const sheet = h("div.stack", { "aria-live": "polite" });
  /** @param {Record<string, string>} fields */
  async function read({ reason, first, last }) {
    show(sheet);
    const bounds = boundsOf({ first, last });
    if (!reason.trim()) throw new Error("Give the reason.");
    await give(app, bodies.note("statement", held.account, reason.trim()));
    const { lines, whole } = await readLines(account, bounds, signal);
    if (!whole) throw new Error(`That period has more than ${count(mostLines)} lines. Choose fewer days, or use “islandline account statement”.`);
    const period = `${first || "start"} to ${last || "now"}`;
    sheet.replaceChildren(statementSheet(held, period, await balances(account, bounds, lines), lines.filter(({ amount }) => amount)));
  }
  const today = dateOf(await here.time());
  return [
    heading("Statement", link("member", { address })),
    h(
      "section.card.stack.unprinted",
      whose(held),
      form(
        read,
        h("div.pair", field("First day", { name: "first", type: "date", value: today.replace(/\d+$/, "01") }), field("Last day", { name: "last", type: "date", value: today })),
        field("Reason", { name: "reason", required: true }, "It is recorded, and the member sees it in her history."),
        h("button", "Show the statement"),
      ),
    ),
    sheet,
  ];
}

/** @param {Held} held @param {string} period @param {{ opening: number, closing: number }} ends @param {Line[]} lines */
function statementSheet({ name, address }, period, { opening, closing }, lines) {
  /** @param {Line} line */
  const row = (line) =>
    h(
      "tr",
      h("td", moment(line.time), h("small", capital(line.kind.replace("_", " ")))),
      h("td", memoText(memoOn(line)), h("small", h("bdi", line.name), " ", line.counterparty)),
      h("td", money.digits(line.amount)),
      h("td", money.digits(line.balance)),
    );
  const head = h("thead", h("tr", ["Time", "Details", money.code(), "Balance"].map((title) => h("th", { scope: "col" }, title))));
  const body = h("tbody");
  for (const line of lines) body.append(row(line));
  const download = () => saveCSV(`${address}-${period.replaceAll(" ", "-")}.csv`, statementRows(lines, (line) => line.name));
  return h(
    "section.card.stack",
    facts(
      ["Name", name],
      ["Address", address],
      ["Period", period],
      ["Opening balance", money.format(opening)],
      ["Money in", money.format(sum(lines.filter(({ amount }) => amount > 0)))],
      ["Money out", money.format(-sum(lines.filter(({ amount }) => amount < 0)))],
      ["Closing balance", money.format(closing)],
    ),
    h("div.buttons.unprinted", h("button.quiet", { onclick: () => print() }, "Print"), h("button.quiet", { onclick: download }, "Download as CSV")),
    h("div.scroll", { tabindex: 0, role: "group", "aria-label": "Table of payments" }, h("table.payments", head, body)),
  );
}
