// @ts-check
// One member's account, as a registrar sees it, and her statement.

import { ask, bodies, give, keep, letGo, search } from "/console/desk-orders.js";
import { consentForm } from "/lib/consent.js";
import { saveCSV, statementRows } from "/lib/csv.js";
import { h, show } from "/lib/dom.js";
import * as money from "/lib/money.js";
import { badge, facts, field, form, heading, memoText, note } from "/lib/parts.js";
import { balances, boundsOf, dateOf, mostLines, readLines, sum } from "/lib/period.js";
import { link, replace } from "/lib/router.js";
import { accountName, capital, count, moment, t, told } from "/lib/words.js";

/** @typedef {import("/console/sections.js").Console} Console */
/** @typedef {import("/lib/period.js").Line} Line */

/**
 * @typedef {object} Held An account, as the registry has it.
 * @property {string} address
 * @property {number} account its number
 * @property {string} last_freeze
 * @property {string} last_recovery
 * @property {string} [name]
 * @property {boolean} [frozen]
 * @property {boolean} [closed]
 * @property {boolean} [unclaimed]
 * @property {boolean} [wrong_card]
 * @property {string} [home]
 * @property {string} [history]
 * @property {{ by: string, errand: string, text?: string, key: string, order: string }} [handover]
 */

/** @param {Console} app @param {string} address @returns {Promise<Held>} */
export async function readMember(app, address = "") {
  const { number } = app.network.locate(address);
  const held = await ask(app, encodeURIComponent(address));
  // A node of level 1 does not say.
  if (held.exists === false || number === 0) throw new Error(t("{island} has no such member.", { island: app.network.here.title }));
  return { ...held, address, account: number };
}

/** @param {Held} held */
export const whose = ({ name, address, home }) => facts([t("Name"), name], [t("Address"), address], [t("Travel purse of"), home]);

/** @param {Console} app @param {Held} held */
export async function freeze(app, { address, account, history }) {
  const { bytes } = await give(app, bodies.freeze(account));
  await keep(app, { address, what: "freeze", bytes, history });
}

/** It lifts only the freeze that was shown. @param {Console} app @param {Held} held */
export async function thaw(app, { address, account, last_freeze }) {
  await give(app, bodies.thaw(account, last_freeze));
  await letGo(app, { address, what: "freeze" });
}

/** @param {Console} app @param {{ address: string }} query @param {AbortSignal} signal */
export async function member(app, { address }, signal) {
  const held = await readMember(app, address);
  const { frozen, closed, handover } = held;
  /** @param {() => Promise<unknown>} act @param {string} consent @param {string} words @param {Element} button */
  const change = (act, consent, words, button) =>
    h("section.card", consentForm(() => act().then(() => signal.aborted || replace("member", { address })), { consent, signal }, h("p", words), button));
  const onward = (/** @type {string} */ screen, /** @type {string} */ label, more = {}) => h("a.button.quiet", { href: link(screen, { address, ...more }) }, label);
  return [
    heading(t("Member"), "#desk"),
    h("section.card.stack", whose(held), h("p", frozen && badge("bad", t("Frozen")), " ", closed && badge("bad", t("Closed to payments")), !frozen && !closed && badge("good", t("Open")), " ", held.unclaimed && badge("wait", t("Not claimed yet")))),
    handover && note("wait", handover.errand === "inheritance" ? t("The inheritance of this account waits for a second registrar.") : t("The recovery of this account waits for a second registrar."), " ", h("a", { href: link("second-registrar", { address }) }, t("Go on with it"))),
    frozen
      ? change(() => thaw(app, held), t("No lost phone can still use this account"), t("It can be paid, but cannot spend. Recover it before you thaw it."), h("button.quiet", t("Thaw the account")))
      : change(() => freeze(app, held), t("This is the member's account"), t("A freeze stops spending here at once, and in travel purses by the next link or boat."), h("button", t("Freeze the account"))),
    h("div.buttons", onward("recover", held.unclaimed ? t("Hand to its member") : t("Recover to a new phone")), onward("statement", t("Statement")), onward("recover", t("Hand to an heir"), { heir: "yes" })),
    cardForm(app, held),
    !closed &&
      h(
        "details",
        h("summary", t("Close the account")),
        change(() => give(app, bodies.close(held.account)), t("I mean to close it for good"), t("Nobody can pay it again. Its keys can still pay out what it holds."), h("button.quiet", t("Close for good"))),
      ),
  ];
}

/** Nothing else on the screen waits for it. @param {Console} app @param {Held} held */
function cardForm(app, { address, account }) {
  const element = h("section.card.stack", h("p.loading", t("Reading the card…")));
  const saved = h("p.aside", { role: "status" });
  /** @param {Record<string, string>} fields */
  async function save({ number, phone }) {
    show(saved);
    const isPhone = /^\+?[\d\s()./-]+$/.test(phone.trim()) && phone.replace(/\D/g, "").replace(/^0+/, "").length >= 6;
    if (phone.trim() && !isPhone) throw new Error(t("Give one phone number, of at least 6 digits."));
    await give(app, bodies.card(account, number.trim(), phone.trim()));
    show(saved, t("Saved."));
  }
  search(app, address).then(
    ({ members: [{ number, phone }] }) =>
      show(
        element,
        form(save, h("div.pair", field(t("Member number"), { name: "number", class: "code", value: number }), field(t("Phone"), { name: "phone", type: "tel", value: phone })), saved, h("button.quiet", t("Save the card"))),
      ),
    (problem) => show(element, note("wait", t("The member number and phone cannot be shown. {reason}", { reason: problem.message }))),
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
    if (!reason.trim()) throw new Error(t("Give the reason."));
    await give(app, bodies.note("statement", held.account, reason.trim()));
    const { lines, whole } = await readLines(account, bounds, signal);
    if (!whole) throw new Error(t("That period has more than {number} lines. Choose fewer days, or use “islandline account statement”.", { number: count(mostLines) }));
    sheet.replaceChildren(statementSheet(held, { first, last }, await balances(account, bounds, lines), lines.filter(({ amount }) => amount)));
  }
  const today = dateOf(await here.time());
  return [
    heading(t("Statement"), link("member", { address })),
    h(
      "section.card.stack.unprinted",
      whose(held),
      form(
        read,
        h("div.pair", field(t("First day"), { name: "first", type: "date", value: today.replace(/\d+$/, "01") }), field(t("Last day"), { name: "last", type: "date", value: today })),
        field(t("Reason"), { name: "reason", required: true }, t("It is recorded, and the member sees it in her history.")),
        h("button", t("Show the statement")),
      ),
    ),
    sheet,
  ];
}

/** @param {Held} held @param {{ first: string, last: string }} period @param {{ opening: number, closing: number }} ends @param {Line[]} lines */
function statementSheet({ name, address }, { first, last }, { opening, closing }, lines) {
  /** @param {Line} line */
  const row = (line) =>
    h(
      "tr",
      h("td", moment(line.time), h("small", capital(told(line.kind.replace("_", " "))))),
      h("td", memoText(line.memo ?? ""), h("small", h("bdi", accountName(line.name, line.counterparty)), " ", line.counterparty)),
      h("td", money.digits(line.amount)),
      h("td", money.digits(line.balance)),
    );
  const head = h("thead", h("tr", [t("Time"), t("Details"), money.code(), t("Balance")].map((title) => h("th", { scope: "col" }, title))));
  const body = h("tbody");
  for (const line of lines) body.append(row(line));
  const download = () => saveCSV(`${address}-${first || "start"}-to-${last || "now"}.csv`, statementRows(lines, (line) => line.name));
  return h(
    "section.card.stack",
    facts(
      [t("Name"), name],
      [t("Address"), address],
      [t("Period"), t("{first} to {last}", { first: first || t("start"), last: last || t("now") })],
      [t("Opening balance"), money.format(opening)],
      [t("Money in"), money.format(sum(lines.filter(({ amount }) => amount > 0)))],
      [t("Money out"), money.format(-sum(lines.filter(({ amount }) => amount < 0)))],
      [t("Closing balance"), money.format(closing)],
    ),
    h("div.buttons.unprinted", h("button.quiet", { onclick: () => print() }, t("Print")), h("button.quiet", { onclick: download }, t("Download as CSV"))),
    h("div.scroll", { tabindex: 0, role: "group", "aria-label": t("Table of payments") }, h("table.payments", head, body)),
  );
}
