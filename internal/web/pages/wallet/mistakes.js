// @ts-check
// Asking for a mistaken payment back, and showing such requests. Only the payee can return it.

import { cursor, largestPage } from "/lib/account.js";
import { h, show } from "/lib/dom.js";
import { identityOf } from "/lib/lines.js";
import { canBeAskedBack, canBeGivenBack, claimLife, claimOn, leastAmount, linesSince, partyTo, requestIn, requestMemo, standingIn } from "/lib/mistakes.js";
import * as money from "/lib/money.js";
import { orderForm } from "/lib/order-form.js";
import * as orders from "/lib/orders.js";
import { facts, figure, heading, note } from "/lib/parts.js";
import { lastLine, lineAt } from "/lib/period.js";
import { link } from "/lib/router.js";
import { inEnglish, moment, t } from "/lib/words.js";
import { nameOn } from "/wallet/history.js";

/** @typedef {import("/lib/period.js").Line} Line */
/** @typedef {import("/lib/mistakes.js").Claim} Claim */
/** @typedef {Line & { left?: number, paidSince?: number }} Request With its standing. One that an earlier release saved has neither that nor a purpose. */
/** @typedef {{ history?: string, seen: number, identity?: string, open: Request[] }} Requests The newest line that was looked at, and the requests that are true and not dismissed. One that was met stays, since its return may come back. */

const shelfName = (/** @type {any} */ { address }) => `requests/${address}`;
const claimIn = (/** @type {Line} */ request) => /** @type {Claim} */ (requestIn(request));
const isSame = (/** @type {Line} */ a, /** @type {Line} */ b) => a.counterparty === b.counterparty && a.memo === b.memo;

/** Stops showing a request. @param {any} wallet @param {any} account @param {Line} request */
export const dismissRequest = (wallet, account, request) =>
  wallet.network.shelf.update(shelfName(account), (/** @type {Requests | undefined} */ known) => known && { ...known, open: known.open.filter((other) => !isSame(other, request)) });

/** The link from a payment's details. @param {any} account @param {Line} line */
export function mistakeLink(account, line) {
  const { address, spends } = account;
  const href = link("give-back", { address, seq: line.seq, history: line.history });
  if (spends && requestIn(line)) return h("a.button", { href }, t("See the request"));
  if (spends && canBeGivenBack(line)) return h("a.button.quiet", { href }, t("Give it back"));
  return spends && canBeAskedBack(line) && h("a.button.quiet", { href: link("ask-back", { address, seq: line.seq, ...claimOn(line) }) }, t("Paid by mistake? Ask for it back"));
}

/** The first screen's word of each request. It asks the region for nothing, unless the feed has left lines out. @param {any} wallet @param {AbortSignal} signal */
export function requestNotes(wallet, signal) {
  const { home, network } = wallet;
  const element = h("div.stack", { role: "status" });
  /** @param {Request} request */
  const noteOf = (request) =>
    note(
      "wait",
      request.left
        ? t("{name} asks you to return {amount}, paid by mistake.", { name: nameOn(wallet, request) ?? request.counterparty, amount: money.format(request.left) })
        : t("{name} asks you to return money, paid by mistake.", { name: nameOn(wallet, request) ?? request.counterparty }),
      " ",
      request.paidSince && `${t("You have paid them {amount} since.", { amount: money.format(request.paidSince) })} `,
      h("a", { href: link("give-back", { seq: request.seq, history: request.history }) }, t("See the request")),
    );
  let isLooking = false;
  let hasReadGap = false;
  async function look() {
    if (isLooking || signal.aborted) return;
    isLooking = true;
    try {
      /** @type {Requests} */
      let known = (await network.shelf.get(shelfName(home))) ?? { seen: 0, open: [] };
      while (home.contact === "live" && home.lines.length && !signal.aborted) {
        const newest = home.lines.at(-1);
        const { seq, history } = newest;
        if (history !== known.history || (await isRolledBack(home, known, !hasReadGap || seq < known.seen))) {
          known = { history, seen: 0, open: [] };
          hasReadGap = false;
        }
        if (seq <= known.seen && known.open.every(({ purpose }) => purpose)) break;
        const hasGap = home.lines[0].seq > known.seen + 1 && !hasReadGap;
        const fresh = hasGap ? await linesUpTo(home, seq, known) : home.lines.filter((/** @type {Line} */ line) => line.seq > known.seen && line.seq <= seq);
        const open = await Promise.all(known.open.map((request) => (request.purpose ? request : lineAt(home, { seq: `${request.seq}`, history }))));
        // A node of an earlier release does not say which lines are requests, so they are left for the next visit.
        if ([...open, ...fresh].some(({ kind, purpose }) => !purpose && ["received", "imported"].includes(kind))) break;
        hasReadGap ||= hasGap;
        known = { history, seen: seq, identity: identityOf(newest), open: await stillOpen(home, open, fresh, signal) };
        await network.shelf.put(shelfName(home), known);
      }
      show(element, home.spends && !home.removed && known.open.filter(({ left }) => left !== 0).map(noteOf));
    } finally {
      isLooking = false;
    }
  }
  const tryLooking = () => look().catch(console.debug);
  home.addEventListener("change", tryLooking, { signal });
  tryLooking();
  return element;
}

/** Whether the newest line that was looked at is gone, or another has its number. @param {any} account @param {Requests} known @param {boolean} mayAsk */
async function isRolledBack(account, { seen, identity, history }, mayAsk) {
  const held = account.lines.find((/** @type {Line} */ line) => line.seq === seen);
  if (!seen || !(held || mayAsk)) return false;
  const line = held ?? (await lastLine(account, { before: seen + 1, history }));
  return line?.seq !== seen || (identity !== undefined && identityOf(line) !== identity);
}

/** @param {any} account @param {number} seq @param {Requests} known @returns {Promise<Line[]>} */
async function linesUpTo(account, seq, { seen, history }) {
  const { lines } = await account.ask(`/history?newest_first=true&limit=${largestPage}&after=${seen}&${cursor("before", { seq: seq + 1, history })}`);
  return lines.reverse();
}

/** Shows no request until the history bears it out, so that nobody is asked for money that she never had. @param {any} account @param {Request[]} open @param {Line[]} fresh @param {AbortSignal} signal */
async function stillOpen(account, open, fresh, signal) {
  const now = account.region.clock.now();
  /** @type {Request[]} */
  const requests = [...open, ...fresh.filter(requestIn)].filter((request, i, all) => now - request.time < claimLife && all.findIndex((other) => isSame(other, request)) === i);
  const mayAnswer = (/** @type {Line} */ line) => requestIn(line) || requests.some(({ counterparty, left }) => partyTo(line) === counterparty && (left || line.purpose !== "payment"));
  if (!requests.length || (requests.every(({ paidSince }) => paidSince !== undefined) && !fresh.some(mayAnswer))) return requests;
  const lines = await linesSince(account, requests[0].time, requests.map(requestIn), "payee", signal);
  return requests.flatMap((request) => {
    const standing = standingIn(lines, claimIn(request), "payee");
    return standing ? [{ ...request, left: standing.left, paidSince: standing.paidSince }] : [];
  });
}

/** The most that can leave an account now, and what to do for more. @param {any} account */
export async function roomIn(account) {
  await account.refresh();
  const { balance, limit } = account.summary;
  if (!limit || balance <= limit.left) return { room: balance, advice: t("You have {amount} here, so more must come in first.", { amount: money.format(balance) }) };
  return { room: limit.left, advice: t("Your daily limit has {amount} left. What you pay counts against it for up to 25 hours, and a registrar can raise it at once.", { amount: money.format(limit.left) }) };
}

/** @param {any} wallet @param {Record<string, string>} query @param {AbortSignal} signal */
export async function askBack(wallet, { address, seq, party, amount, reference }, signal) {
  const account = await (wallet.owns(address) ? wallet.account(address) : wallet.home);
  const lines = await linesSince(account, await account.region.time(), [{ party, amount: Number(amount), reference }], "payer", signal);
  const row = lines.find((line) => line.seq === Number(seq) && line.order === reference);
  const claim = row ? claimOn(row, lines) : { party, amount: Number(amount), reference };
  const standing = standingIn(lines, claim, "payer");
  const title = heading(t("Ask for it back"));
  if (!standing) return [title, note("plain", t("Only a payment that you made in the last 90 days can be asked back here."))];
  const { payment, isAsked, left, paidSince } = standing;
  if (!left) return [title, note("good", t("That payment has been returned."))];
  const sent = payment.export && (await account.ask(`/exports/${payment.export}`));
  if (sent?.state === "pending") return [title, note("wait", `${t("That payment is still on its way.")} `, h("a", { href: link("cancel", { address, id: sent.id }) }, t("Ask to cancel it")))];
  const details = [[inEnglish("Paid to"), nameOn(wallet, payment)], [inEnglish("Address"), party], [inEnglish("Memo"), payment.memo], [inEnglish("Time"), moment(payment.time)], [t("Refunded so far"), left < claim.amount && money.format(claim.amount - left)]];
  const { room, advice } = await roomIn(account);
  if (room < leastAmount)
    return [title, note("wait", t("A request costs {amount}.", { amount: money.format(leastAmount) }), " ", advice, " ", t("Or ask the payee yourself: they can open the payment, and choose “Give it back”.")), h("section.card", facts(...details))];
  const about = { title: inEnglish("Sending your request"), done: t("Asked for {amount} back", { amount: money.format(left) }), cost: leastAmount, facts: [...details, [t("The request costs"), money.format(leastAmount)]] };
  const compose = () => [account, orders.pay(wallet.network.locate(party), leastAmount, requestMemo(claim)), about];
  return [
    title,
    isAsked && note("wait", t("You have asked already, and {amount} has not been refunded.", { amount: money.format(left) })),
    paidSince > 0 && note("wait", t("They have paid you {amount} since, which may have been this money.", { amount: money.format(paidSince) })),
    h(
      "section.card",
      orderForm(
        wallet,
        { compose, consent: t("I paid this by mistake"), signal },
        h("div.centred", figure(left)),
        facts(...details),
        h("p", t("The payee decides: nobody else can take it from their account. Your request goes to them as a payment of {amount}.", { amount: money.format(leastAmount) })),
        h("button", isAsked ? t("Ask again") : t("Send the request")),
      ),
    ),
  ];
}
