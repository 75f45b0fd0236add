// @ts-check
// The treasury's spending that waits for a second officer.

import { paymentsTable } from "/console/payments-table.js";
import { countersign, sendAll } from "/console/spending.js";
import { plural } from "/console/words.js";
import { fromBase64 } from "/lib/bytes.js";
import { consentForm } from "/lib/consent.js";
import { h, show } from "/lib/dom.js";
import { fingerprint } from "/lib/keys.js";
import * as money from "/lib/money.js";
import { badge, facts, figure, form, heading, note } from "/lib/parts.js";
import { link, replace } from "/lib/router.js";
import { poll } from "/lib/wait.js";
import { moment } from "/lib/words.js";

/** @typedef {import("/console/sections.js").Console} Console */
/** @typedef {{ order: string, kind: string, state: string, refusal?: string, payments: { to: string, amount: number, name?: string, memo?: string, state?: string, held?: boolean, closed?: boolean }[] }} Proposed */
/** @typedef {{ number: number, title: string, by: string, made: number, state: string, payments: number, total: number, waiting: number, obstacle?: string, orders?: Proposed[] }} Proposal */

/** @type {Record<string, [tone: string, words: string]>} */
const states = {
  waiting: ["wait", "Waiting"],
  approved: ["good", "Approved"],
  declined: ["plain", "Declined"],
  refused: ["bad", "Not paid"],
  lapsed: ["plain", "Lapsed"],
  unknown: ["bad", "May have been paid"],
  mixed: ["bad", "Mixed"],
};

/** @type {Record<string, string>} */
const kinds = { refund: "A refund.", standing: "A standing allowance: that treasury may draw up to this in all." };

/** What has become of an approved payment, unless it is simply paid. @type {Record<string, object>} */
const fates = {
  on_its_way: { detail: "On its way" },
  returned: { tone: "bad", state: "Sent back", detail: "Its island refused it, and the treasury has the money again." },
  refunded: { tone: "bad", state: "Refunded", detail: "It was cancelled, or given back." },
};

/** What is so of one payment alone. @param {Proposed["payments"][number]} payment */
function fateOf({ state = "paid", held, closed }) {
  if (closed) return { tone: "bad", state: "Account closed" };
  return held ? { tone: "bad", state: "Held", detail: "Its island's cap on inflow has no room for it yet." } : fates[state];
}

/** @param {Console} app */
async function readAll({ network, keys }) {
  /** @type {Proposal[]} */
  const all = [];
  for (;;) {
    const { proposals, more } = await network.here.ask(`/v1/proposals?before=${all.at(-1)?.number ?? 0}`, { key: keys.approver });
    all.push(...proposals);
    if (!more) return all;
  }
}

/** @param {{ to: string, amount: number, memo?: string }} payment */
export const paymentKey = ({ to, amount, memo = "" }) => `${to} ${amount} ${memo}`;

/** Gives each payment that was declined in the last seven days the number of its proposal. @param {Console} app */
export async function declinedPayments(app) {
  /** @type {Map<string, number>} */
  const numbers = new Map();
  for (const { number } of (await readAll(app)).filter(({ state }) => state === "declined").reverse()) {
    /** @type {Proposal} */
    const { orders = [] } = await app.network.here.ask(`/v1/proposals/${number}`, { key: app.keys.approver });
    for (const payment of orders.flatMap(({ payments }) => payments)) numbers.set(paymentKey(payment), number);
  }
  return numbers;
}

const isWaiting = (/** @type {{ state: string }} */ { state }) => state === "waiting";

/** @param {Console} app @param {AbortSignal} signal */
export function approvalsBadge(app, signal) {
  const element = h("span");
  poll(signal, 15_000, async () => {
    const { length } = (await readAll(app)).filter(isWaiting);
    show(element, length > 0 && badge("wait", `${length} waiting`));
  });
  return element;
}

/** @param {Console} app */
export async function approvals(app) {
  const all = await readAll(app);
  /** @param {Proposal} listed */
  const row = ({ number, title, made, payments, total, state }) =>
    h(
      "li",
      h(
        "a.row",
        { href: link("proposal", { number }) },
        h("span.what", h("b", h("bdi", title || `Proposal ${number}`), " ", badge(...states[state])), h("small", `${plural(payments, "payment")} · ${moment(made)}`)),
        h("b.sum", money.format(total)),
      ),
    );
  const list = (/** @type {string} */ name, /** @type {Proposal[]} */ some) => some.length > 0 && [h("h2", name), h("ul.card.rows", some.map(row))];
  return [
    heading("Approvals"),
    !all.some(isWaiting) && note("plain", "Nothing is waiting for a second officer."),
    list("Waiting for a second officer", all.filter(isWaiting)),
    list("The last seven days", all.filter((listed) => !isWaiting(listed))),
  ];
}

/** @param {Console} app @param {{ number: string }} query @param {AbortSignal} signal */
export async function proposal({ network, keys }, query, signal) {
  const { here } = network;
  const trouble = history.state?.trouble;
  /** @type {Proposal} */
  const { number, title, by, made, state, total, waiting, obstacle, orders = [] } = await here.ask(`/v1/proposals/${Number(query.number)}`, { key: keys.approver });
  const payments = orders.flatMap(({ kind, state, payments }) =>
    payments.map((payment) => ({ ...payment, tone: states[state][0], state: states[state][1], detail: kinds[kind], ...fateOf(payment) })),
  );
  // The ledger gives one reason for a whole order, though it may be so of a single row.
  const refusals = new Set(orders.map(({ refusal }) => refusal).filter(Boolean));
  const drafts = orders.filter(isWaiting).map(({ order }) => fromBase64(order));
  const second = keys.all.find((/** @type {{ id: string }} */ { id }) => id !== by && [here.treasurers, here.registrars].flat().includes(id));

  // The screen is read again, so that it shows what the ledger did and not what was asked.
  /** @param {any[]} problems */
  const showOutcome = (problems) => signal.aborted || replace("proposal", { number }, /** @type {any} */ ({ trouble: problems[0]?.message }));
  // A refusal may be final, and this screen may have been open for long.
  async function approve() {
    const now = await here.ask(`/v1/proposals/${number}`, { key: keys.approver });
    return showOutcome(now.obstacle || !isWaiting(now) ? [] : await sendAll(network, second, drafts, (draft) => countersign(draft, second)));
  }
  const decline = async () => showOutcome((await sendAll(network, keys.approver, drafts, (draft) => draft)).filter(({ code }) => code !== "needs_approval"));

  const abroad = payments.filter(({ to }) => !to.startsWith(`${here.name}-`)).length;
  return [
    heading(`Proposal ${number}`, "#approvals"),
    state === "unknown" && note("bad", "The region has since been restored. If this had been approved, its payees on other islands have the money: ask them."),
    [...refusals].map((refusal) => note("bad", `It was refused whole: ${refusal}.`)),
    obstacle && note("bad", `It cannot be approved now: ${obstacle}.`),
    trouble && !obstacle && state === "waiting" && note("bad", `${trouble} It is safe to try again: nothing is paid twice.`),
    h(
      "section.card.stack",
      h("div.centred", figure(total), badge(...states[state])),
      facts(["Title", title], ["From", `The treasury of ${here.title}`], ["By the treasurer", fingerprint(by)], ["Made", moment(made)]),
      abroad > 0 && note("plain", `Names on other islands cannot be checked from here. That is ${plural(abroad, "payment")}.`),
      paymentsTable(payments, `proposal-${number}.csv`, true),
    ),
    drafts.length > 0 &&
      h(
        "section.card.stack",
        second
          ? !obstacle && consentForm(approve, { consent: "I have checked the payees and the amounts", signal }, h("button", `Approve ${money.format(waiting)}`))
          : note("plain", "You made this proposal. Another treasurer or a registrar must approve it, within seven days."),
        form(decline, h("button.quiet", second ? "Decline for good" : "Withdraw for good")),
      ),
  ];
}
