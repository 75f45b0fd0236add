// @ts-check
// The treasury's mistaken payments, and those that were made to it.

import { attempt } from "/console/attempt.js";
import { newPart, openTreasury, Signer } from "/console/spending.js";
import { plural } from "/console/words.js";
import { largestPage } from "/lib/account.js";
import { consentForm } from "/lib/consent.js";
import { h, show } from "/lib/dom.js";
import { canBeAskedBack, canBeGivenBack, claimOn, leastAmount, linesSince, readReturn, repaidWords, requestIn, requestMemo, restAfter, standingIn } from "/lib/mistakes.js";
import * as money from "/lib/money.js";
import * as orders from "/lib/orders.js";
import { badge, facts, figure, heading, memoText, note } from "/lib/parts.js";
import { matches, readLines, refundOf } from "/lib/period.js";
import { link } from "/lib/router.js";
import { count, moment } from "/lib/words.js";

/** @typedef {import("/lib/period.js").Line} Line */
/** @typedef {import("/lib/mistakes.js").Claim} Claim */
/** @typedef {import("/console/sections.js").Console} Console */

const mostShown = 20;

/** Lists the true and unanswered requests among the treasury's newest lines, and its payments. @param {any} account @param {AbortSignal} signal */
export async function mistakes(account, signal) {
  /** @type {{ lines: Line[] }} */
  const { lines } = await account.ask(`/history?newest_first=true&limit=${largestPage}&in_reach=true`);
  return { requests: await requestNotes(account, lines.filter(requestIn), signal), payments: paymentList(account, lines, signal) };
}

/** @param {any} account @param {Line[]} requests newest first @param {AbortSignal} signal */
async function requestNotes(account, requests, signal) {
  const lines = requests.length ? await linesSince(account, requests[requests.length - 1].time, requests.map(requestIn), "payee", signal) : [];
  const each = new Map(requests.map((request) => [`${request.counterparty} ${request.memo}`, request]));
  return [...each.values()].map((request) => {
    const { left, ...repaid } = standingIn(lines, /** @type {Claim} */ (requestIn(request)), "payee") ?? {};
    const href = link("give-back", { seq: request.seq, history: request.history });
    return left && note("wait", h("bdi", request.name ?? request.counterparty), ` asks for ${money.format(left)} back, paid by mistake. `, repaidWords("The treasury", repaid), h("a", { href }, "See the request"));
  });
}

/**
 * The money may have come back since the history was read, and then there is nothing to ask for.
 *
 * @param {any} account @param {Line} line @param {Element} ask
 */
function onItsWayBadge(account, line, ask) {
  const element = h("span");
  account.ask(`/exports/${line.export}`).then(
    (/** @type {{ state: string, held?: boolean }} */ { state, held }) => {
      if (state === "refunded") ask.remove();
      show(element, state === "refunded" ? badge("bad", "Sent back") : state !== "imported" && (held ? badge("bad", "Held") : badge("wait", "On its way")));
    },
    () => show(element, badge("plain", "Not known to have arrived")),
  );
  return element;
}

/** Lists the newest payments that the treasury made. A search reads further back, and finds those that it received too. @param {any} account @param {Line[]} newest newest first @param {AbortSignal} signal */
function paymentList(account, newest, signal) {
  const [list, status] = [h("div.stack"), h("p.aside", { role: "status" })];
  const search = /** @type {HTMLInputElement} */ (h("input", { type: "search", oninput: () => find(search.value.trim()) }));
  /** @type {ReturnType<typeof readLines> | undefined} */
  let reading;
  /** @param {Line[]} found @param {Line[]} lines @param {...unknown} words */
  function draw(found, lines, ...words) {
    list.replaceChildren(found.length ? h("ul.card.rows", paymentRows(account, found.slice(0, mostShown), lines)) : "");
    show(status, words);
  }
  /** @param {string} words */
  async function find(words) {
    if (!words) return drawNewest();
    draw([], [], "Reading the history…");
    const read = await (reading ??= readLines(account, {}, signal)).catch((/** @type {Error} */ problem) => problem);
    if (read instanceof Error) reading = undefined;
    if (words !== search.value.trim()) return undefined;
    if (read instanceof Error) return draw([], [], `Nothing was searched. ${read.message}`);
    const { lines, whole } = read;
    const found = lines.filter((line) => (canBeAskedBack(line) || canBeGivenBack(line)) && matches(line, words)).reverse();
    const searched = whole ? "the whole history" : `the newest ${count(lines.length)} lines, back to ${moment(lines[0].time)}. For older ones use “islandline statement”`;
    return draw(found, lines, `${plural(found.length, "payment")} found in ${searched}.`, found.length > mostShown && ` These are the newest ${mostShown}.`);
  }
  function drawNewest() {
    const made = newest.filter(canBeAskedBack);
    draw(made, newest, !made.length && `The treasury paid nobody in its newest ${plural(newest.length, "line")}.`);
  }
  drawNewest();
  return newest.length > 0 && [h("h2", "Recent payments"), h("label.field", h("span", "Find by address, memo or amount"), search), status, list];
}

/** @param {any} account @param {Line[]} payments @param {Line[]} lines all that were read with them */
function paymentRows(account, payments, lines) {
  const cameBack = new Set(lines.filter(({ kind }) => kind === "returned").map((line) => line.export));
  /** @param {Line} line @param {unknown} fate @param {string} sum @param {unknown} action */
  const row = (line, fate, sum, action) =>
    h(
      "li.row",
      h("span.what", h("b", memoText(line.memo ?? "Payment"), " ", fate), h("small", `${moment(line.time)} · ${line.counterparty}`)),
      h("span.end", h("b.sum", sum), " ", action),
    );
  return payments.map((line) => {
    if (line.amount > 0) return row(line, badge("good", "Received"), money.signed(line.amount), h("a", { href: link("give-back", { seq: line.seq, history: line.history }) }, "Give back"));
    const ask = h("a", { href: link("ask-back", claimOn(line, lines)) }, "Ask back");
    const fate = line.export && (cameBack.has(line.export) ? badge("bad", "Sent back") : onItsWayBadge(account, line, ask));
    return row(line, fate, money.digits(-line.amount), !cameBack.has(line.export) && ask);
  });
}

/**
 * A card that gives one order, or proposes it if one officer may not spend so much.
 *
 * @param {Console} app
 * @param {{ account: any, generation: number, compose: () => Uint8Array | Promise<Uint8Array>, amount: number, done: string, label: string, signal: AbortSignal }} order
 * @param {...unknown} details
 */
async function orderCard({ network, keys }, { account, generation, compose, amount, done, label, signal }, ...details) {
  const { limit } = await account.ask("");
  const needsApproval = limit && amount > limit.left;
  const card = h("section.card", { role: "status" });
  const success = needsApproval ? "Proposed. It waits under Approvals for another treasurer or a registrar." : done;
  /** @param {Error} [refusal] */
  const finish = (refusal) => show(card, refusal ? note("bad", `${refusal.message} Open this page again to see where it stands.`) : note("good", success));
  async function give() {
    const body = await compose();
    const signer = new Signer(network, keys.treasurer, generation);
    const parts = needsApproval ? await signer.proposals([newPart(body)], label) : [newPart(body)];
    await attempt(signer, parts, { finish, hold: (notice) => card.replaceChildren(notice) });
  }
  show(card, consentForm(give, { consent: "I have checked the details", signal }, ...details, h("button", needsApproval ? `Propose: ${label}` : label)));
  return card;
}

/** @param {Line} payment */
const detailsOf = (payment) => facts(["Name", payment.name], ["Address", payment.counterparty], ["Memo", payment.memo], ["Time", moment(payment.time)]);

/** @param {Console} app @param {Record<string, string>} query @param {AbortSignal} signal */
export async function askBack(app, { party, amount, reference }, signal) {
  const { here } = app.network;
  const account = await openTreasury(app.network, app.keys.treasurer);
  const claim = { party, amount: Number(amount), reference };
  const standing = standingIn(await linesSince(account, await here.time(), [claim], "payer", signal), claim, "payer");
  const title = heading("Ask for it back", "#treasury");
  if (!standing) return [title, note("plain", "Only a payment of the last 90 days can be asked back here.")];
  const { payment, isAsked, left, paidSince } = standing;
  if (!left) return [title, note("good", "That payment has been returned.")];
  const sent = payment.export && (await account.ask(`/exports/${payment.export}`));
  const order = { account, generation: here.generation, signal };
  const details = [h("div.centred", figure(claim.amount)), detailsOf(payment)];
  if (sent?.state === "pending") {
    const [, destination, index] = sent.id.split("-").map(Number);
    const cancel = { ...order, compose: () => orders.cancel(destination, index), amount: 0, label: "Ask to cancel", done: "Asked. If the request gets there first, the money comes back." };
    return [title, await orderCard(app, cancel, ...details, h("p", "It is still on its way, so its island may yet refuse it. If it arrives first, ask again here."))];
  }
  const compose = () => orders.pay(app.network.locate(party), leastAmount, requestMemo(claim));
  return [
    title,
    isAsked && note("wait", "It has been asked for already."),
    paidSince > 0 && note("wait", `They have paid the treasury ${money.format(paidSince)} since, which may have been this money.`),
    await orderCard(
      app,
      { ...order, compose, amount: leastAmount, label: "Send the request", done: "Asked. The payee's wallet shows the request." },
      ...details,
      h("p", `The payee decides: no officer can take it from their account. The request goes as a payment of ${money.format(leastAmount)}.`),
    ),
  ];
}

/** @param {Console} app @param {Record<string, string>} query @param {AbortSignal} signal */
export async function giveBack(app, query, signal) {
  const account = await openTreasury(app.network, app.keys.treasurer);
  const homes = new Map();
  const read = () => readReturn(account, query, homes, signal);
  const [{ request, standing, memoFor }, { generation }] = await app.network.here.pin(read);
  const title = heading(request ? "A request to return" : "Give it back", "#treasury");
  if (!standing) return [title, note("bad", "The treasury's history has no such payment from that account.")];
  const { payment, left } = standing;
  if (!left) return [title, note("good", "That payment has been returned.")];
  const repaid = repaidWords("The treasury", standing);
  const rest = query.whole ? 0 : restAfter(left, [standing]);
  const amount = rest || left;
  async function compose() {
    const { standing: now } = await read(); // Another treasurer may have paid meanwhile.
    if (!now || now.left !== left || now.paidSince !== standing?.paidSince || now.perhaps !== standing.perhaps)
      throw new Error("This has changed since you opened it. Nothing has been sent. Open this page again to see where it stands.");
    return refundOf(account, payment, { generation }, amount, memoFor(amount));
  }
  const order = { account, generation, signal, compose, amount, label: rest ? "Return the rest" : "Return it", done: "Returned." };
  const warning = repaid && note("bad", repaid, rest ? `If that was this money, ${money.format(rest)} is left.` : "If that was this money, returning it pays them twice.");
  const whole = rest > 0 && h("a.button.quiet", { href: link("give-back", { ...query, whole: "yes" }) }, "That was for something else");
  return [title, await orderCard(app, order, warning, h("div.centred", figure(amount)), detailsOf(payment)), whole];
}
