// @ts-check
// Giving a payment back. The ledger keeps refunds within their payment, but cannot know what was repaid by hand.

import { h, show } from "/lib/dom.js";
import { partyTo, readRepaid, readReturn, repaidWords, restAfter } from "/lib/mistakes.js";
import * as money from "/lib/money.js";
import { orderForm } from "/lib/order-form.js";
import { facts, figure, form, heading, note } from "/lib/parts.js";
import { readLines, refundOf } from "/lib/period.js";
import { link, replace } from "/lib/router.js";
import { inEnglish, moment, t } from "/lib/words.js";
import { nameOn } from "/wallet/history.js";
import { dismissRequest, roomIn } from "/wallet/mistakes.js";

/** @typedef {{ wallet: any, account: any, query: Record<string, string>, homes: import("/lib/mistakes.js").Homes, signal: AbortSignal }} Visit */
/** @typedef {Awaited<ReturnType<typeof read>>} Reading */

/**
 * Reads what the member's other accounts have paid that may have repaid a payment, and says whose regions cannot be read.
 *
 * @param {Visit} visit @param {import("/lib/mistakes.js").Standing} standing @param {any[]} passedOver are not waited for again
 */
async function readElsewhere({ wallet, account, homes, signal }, standing, passedOver) {
  const { home } = wallet;
  if (!passedOver.includes(home.region)) await home.refresh().catch(console.debug); // Another device may have loaded a purse.
  /** @param {any} region */
  async function readIn(region) {
    if (passedOver.includes(region)) throw new Error("passed over");
    const present = region === home.region ? home : await wallet.purse(region);
    const others = [present, ...(await wallet.earlierPurses(present))].filter((other) => other && other !== account);
    const readOne = async (/** @type {any} */ other) => readRepaid(other, (await readLines(other, { from: standing.payment.time }, signal)).lines, standing, homes);
    return (await Promise.all(others.map(readOne))).map((repaid) => ({ ...repaid, words: repaidWords(wallet.describe(region), repaid) }));
  }
  const regions = [home.region, ...wallet.purseRegions];
  const answers = await Promise.allSettled(regions.map(readIn));
  return { repaid: answers.flatMap((answer) => (answer.status === "fulfilled" ? answer.value : [])), unread: regions.filter((_, i) => answers[i].status === "rejected") };
}

/** Reads all that the member's choice rests on. @param {Visit} visit @param {any[]} [passedOver] */
async function read(visit, passedOver = []) {
  const { account, query, homes, signal } = visit;
  /** @type {[Awaited<ReturnType<typeof readReturn>>, any]} */
  const [found, pin] = await account.region.pin(() => readReturn(account, query, homes, signal));
  const { standing } = found;
  if (!standing?.left) return { ...found, pin, room: 0, advice: "", warning: "", rest: 0, unread: [] };
  const [room, { repaid, unread }] = await Promise.all([roomIn(account), readElsewhere(visit, standing, passedOver)]);
  const warning = repaidWords(undefined, standing) + repaid.map(({ words }) => words).join("");
  return { ...found, ...room, pin, warning, rest: restAfter(standing.left, [standing, ...repaid]), unread };
}

/** @param {Reading} reading */
const gistOf = ({ standing, warning, rest, unread }) => JSON.stringify([standing?.left, warning, rest, unread.length]);

/** @param {Visit} visit @param {Reading} shown @param {(now: Reading) => void} showAgain */
function offer(visit, shown, showAgain) {
  const { wallet, account, query, signal } = visit;
  const { request, standing, memoFor, pin, room, advice, warning, rest, unread } = shown;
  if (!standing) return note("bad", t("Your history has no such payment from that account. Do not send them anything."));
  const { payment, left } = standing;
  if (!left) return note("good", t("You have returned that payment."));
  const details = [[inEnglish("From"), nameOn(wallet, payment)], [inEnglish("Address"), partyTo(payment)], [inEnglish("Paid you"), t("{amount}, {time}", { amount: money.format(payment.amount), time: moment(payment.time) })], [inEnglish("Memo"), payment.memo]];
  const isRest = rest > 0 && !query.whole;
  const owed = isRest ? rest : left;
  const amount = Math.min(owed, room);
  async function compose() {
    const now = await read(visit, unread); // The screen may have stood for long, while another tab or device paid.
    if (gistOf(now) !== gistOf(shown)) {
      showAgain(now);
      throw new Error("The form has been replaced.");
    }
    const body = await refundOf(account, payment, pin, amount, memoFor(amount));
    return [account, body, { title: inEnglish("Return"), done: inEnglish("Returned"), amount, facts: details, pin }];
  }
  const keep = () => dismissRequest(wallet, account, /** @type {any} */ (request)).then(() => replace(""));
  const unreadWords = unread.map((region) => `${t("{account} cannot be read just now.", { account: wallet.describe(region) })} `).join("");
  return [
    warning && note("bad", warning, isRest ? t("If that was this money, returning it all pays them twice, and {amount} is left.", { amount: money.format(rest) }) : t("If that was this money, returning it pays them twice.")),
    unreadWords && note("wait", unreadWords, t("If you have repaid this from there, returning it pays them twice.")),
    amount < owed && note("wait", amount ? t("You can return {part} of the {amount} now.", { part: money.format(amount), amount: money.format(owed) }) : t("You can return none of the {amount} now.", { amount: money.format(owed) }), " ", advice),
    amount > 0 && h(
      "section.card",
      orderForm(
        wallet,
        { compose, consent: warning && !isRest ? t("What was paid since was for something else") : t("I mean to give this money back"), signal },
        h("div.centred", figure(amount)),
        facts(...details),
        h("p", request && `${t("They say that they paid this by mistake. If it was due to you, keep it.")} `, t("It can go back only to the account that it came from.")),
        h("button", amount < owed ? t("Return that part") : isRest ? t("Return the rest") : t("Return it")),
      ),
    ),
    isRest && h("a.button.quiet", { href: link("give-back", { ...query, whole: "yes" }) }, t("That was for something else")),
    request && form(keep, h("button.quiet", warning ? t("Send nothing more") : t("Keep it"))),
  ];
}

/** @param {any} wallet @param {Record<string, string>} query @param {AbortSignal} signal */
export async function giveBack(wallet, query, signal) {
  const account = await (wallet.owns(query.address) ? wallet.account(query.address) : wallet.home);
  const visit = { wallet, account, query, homes: new Map(), signal };
  const first = await read(visit);
  const body = h("div.stack");
  const showAgain = (/** @type {Reading} */ now) => show(body, h("div", { role: "alert" }, note("wait", t("This has changed since you opened it. Nothing has been sent."))), offer(visit, now, showAgain));
  show(body, offer(visit, first, showAgain));
  return [heading(first.request ? t("A request to return") : t("Give it back")), body];
}
