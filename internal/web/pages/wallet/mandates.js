// @ts-check
// The account's mandates. The ledger keeps them, so every device shows the same, a thief's among them.

import { collection } from "/lib/collect.js";
import { h } from "/lib/dom.js";
import * as money from "/lib/money.js";
import { orderForm } from "/lib/order-form.js";
import * as orders from "/lib/orders.js";
import { amountField, badge, choice, facts, field, form, heading, note } from "/lib/parts.js";
import { link, replace } from "/lib/router.js";
import { inEnglish, latinDigits, moment, t } from "/lib/words.js";

/** @typedef {{ period: string, amount: number, time: number, refusal?: string }} Collection */
/** @typedef {{ payee: string, name: string, cap: number, every: string, given: number, ended?: boolean, total: number, taken: Collection[], missed?: Collection }} Mandate */
/** @typedef {{ to: string, for: string, amount: string, every: string }} Terms */

/** @type {Record<string, string>} */
const whyMissed = {
  insufficient_funds: t("your balance was too small"),
  over_daily_limit: t("it was over your daily limit"),
  account_frozen: t("your account was frozen"),
  account_closed: t("your account is closed"),
};

/** @param {any} wallet @param {string} address */
const nameOf = ({ names, home }, address) => (address.includes("-0-") ? t("{island}'s treasury", { island: home.region.title }) : names.of(address));

/** @type {Record<string, string>} */
const intervalWords = { day: t("day"), week: t("week"), month: t("month"), quarter: t("quarter"), year: t("year") };

/** @param {number} cap @param {string} every */
const termsOf = (cap, every) => t("{amount} a {interval}", { amount: money.format(cap), interval: intervalWords[every] });

/** @param {any} wallet */
export async function mandates(wallet) {
  const { home } = wallet;
  /** @type {{ mandates: Mandate[] }} */
  const { mandates: given } = await home.ask("/mandates");
  const liveFirst = given.toReversed().sort((a, b) => Number(Boolean(a.ended)) - Number(Boolean(b.ended)));
  return [
    heading(t("Mandates")),
    liveFirst.map((mandate) => card(wallet, mandate)),
    !given.length && h("p.aside", t("A mandate lets one payee collect rent, dues or fees from your account. You have given none.")),
    home.spends && h("a.button", { href: "#new-mandate" }, t("Give a mandate")),
    home.spends && h("a.button.quiet", { href: "#collect" }, t("Collect from others")),
  ];
}

/** @param {any} wallet @param {Mandate} mandate */
function card(wallet, { payee, name, cap, every, given, ended, total, taken, missed }) {
  const terms = { to: payee, for: name, amount: money.plain(cap), every };
  return h(
    "section.card.stack",
    h("h2", h("bdi", name), " ", ended && badge("plain", t("Ended"))),
    facts([t("To"), nameOf(wallet, payee)], [t("Address"), payee], [t("Up to"), termsOf(cap, every)], [t("Given"), moment(given)], [t("Taken in all"), money.format(total)]),
    missed && note("wait", t("{amount} for {period} was not taken: {reason}.", { amount: money.format(missed.amount), period: missed.period, reason: whyMissed[missed.refusal ?? ""] }), !ended && ` ${t("The payee may try again in that period.")}`),
    taken.length > 0 && facts(...taken.toReversed().map(({ period, amount, time }) => [period, t("{amount}, on {time}", { amount: money.format(amount), time: moment(time) })])),
    wallet.home.spends &&
      h(
        "div.buttons",
        h("a.button.quiet", { href: link("new-mandate", terms) }, ended ? t("Give it again") : t("Change it")),
        !ended && h("a.button.quiet", { href: link("end-mandate", { to: payee, for: name }) }, t("End it")),
      ),
  );
}

/** @param {any} wallet @param {Partial<Terms>} query */
export function newMandate(wallet, query) {
  /** @param {Terms} terms */
  async function review(terms) {
    await check(wallet, terms);
    replace("give-mandate", terms);
  }
  return [
    heading(t("Give a mandate"), "#mandates"),
    h(
      "section.card",
      form(
        review,
        field(t("To"), { name: "to", class: "code", value: query.to, required: true, autocapitalize: "none", spellcheck: "false" }, t("An address on {island}.", { island: wallet.home.region.title })),
        field(t("For"), { name: "for", value: query.for, required: true, placeholder: "rent", autocapitalize: "none" }, t("Use the payee's own word for it.")),
        amountField(query.amount),
        choice(t("At most once a"), "every", orders.intervals.map((every) => [every, intervalWords[every]]), query.every ?? "month"),
        h("button", t("Review")),
      ),
    ),
  ];
}

/** @param {any} wallet @param {string} address */
async function findLocal({ network, home }, address) {
  const to = await network.find(address);
  if (to.region !== home.region) throw new Error(t("A mandate can be given only to an account on {island}.", { island: home.region.title }));
  return to;
}

/** Nothing in a link is believed: the payee's name comes from the ledger. @param {any} wallet @param {Terms} terms */
async function check(wallet, terms) {
  const { home, key } = wallet;
  const [name, cap, to] = [orders.mandateName(terms.for), money.parse(terms.amount), await findLocal(wallet, terms.to)];
  const payee = await home.region.ask(`/v1/payees/${terms.to.trim()}`, { key });
  if (payee.state === "closed") throw new Error(t("That account is closed."));
  if (payee.address === home.address) throw new Error(t("That is your own account."));
  return { name, cap, payee, number: to.number };
}

/** What stays of a name on any keyboard, as in package plain. @param {string} name */
const plainName = (name) => latinDigits(name.replace(/\p{Cf}/gu, "").normalize("NFKC")).replace(/\p{Dash}/gu, "-").replace(/\s+/g, " ").trim();

/**
 * Finds her mandate of a name, however that was spelt, so that new terms replace it and do not stand beside it.
 *
 * @param {Mandate[]} given @param {string} payee @param {string} name @param {string} typed
 */
function findMandate(given, payee, name, typed) {
  const twins = given.filter((other) => other.payee === payee && plainName(other.name) === plainName(name));
  const live = twins.filter(({ ended }) => !ended);
  return live.find((other) => other.name === typed) ?? live[0] ?? twins.find((other) => other.name === typed) ?? twins[0];
}

/** @param {any} wallet @param {Terms} terms @param {AbortSignal} signal */
export async function giveMandate(wallet, terms, signal) {
  if (!terms.to || !terms.for || !terms.amount || !terms.every) return newMandate(wallet, terms);
  const { home, names } = wallet;
  const named = await orders.naming(home, "give_mandate"); // It comes first, so that it is no newer than what is shown.
  const [{ name, cap, payee, number }, { mandates: given }] = await Promise.all([check(wallet, terms), home.ask("/mandates"), home.refresh()]);
  if (payee.name) await names.write("learnt", [payee.address, payee.name]);
  const known = findMandate(given, payee.address, name, terms.for);
  const earlier = known?.ended ? undefined : known;
  const body = orders.giveMandate(number, known?.name ?? name, cap, terms.every);
  const details = [[inEnglish("To"), nameOf(wallet, payee.address)], [inEnglish("Address"), payee.address], [inEnglish("For"), name], [inEnglish("Up to"), termsOf(cap, terms.every)]];
  const about = { title: inEnglish("Mandate"), done: inEnglish("Mandate given"), facts: details };
  const daily = home.summary.limit?.daily;
  return [
    heading(t("Check and give"), link("new-mandate", terms)),
    note("bad", t("This payee can then take your money without asking. Nobody needs a mandate in order to pay you.")),
    h(
      "section.card",
      orderForm(
        wallet,
        { compose: () => [home, named(body), about], consent: t("I mean to let this payee collect"), signal },
        facts(...details, [t("In place of"), earlier && termsOf(earlier.cap, earlier.every)]),
        daily < cap && note("wait", t("Your daily limit is {amount}, so a larger collection would be refused.", { amount: money.format(daily) })),
        h("p.aside", t("It begins with this {interval}, and lasts until you end it, or remove this device.", { interval: intervalWords[terms.every] })),
        h("button", t("Give the mandate")),
      ),
    ),
  ];
}

/** @param {any} wallet @param {Terms} terms @param {AbortSignal} signal */
export async function endMandate(wallet, { to, for: name }, signal) {
  const body = orders.endMandate((await findLocal(wallet, to)).number, name);
  const about = { title: inEnglish("Ending a mandate"), done: inEnglish("Mandate ended"), facts: [[inEnglish("To"), nameOf(wallet, to)], [inEnglish("Address"), to], [inEnglish("For"), name]] };
  return [
    heading(t("End a mandate"), "#mandates"),
    h(
      "section.card",
      orderForm(
        wallet,
        { compose: () => [wallet.home, body, about], consent: t("I mean to end this mandate"), signal },
        facts(...about.facts),
        h("p.aside", t("It ends at once. What has been taken comes back only if the payee refunds it.")),
        h("button", t("End the mandate")),
      ),
    ),
  ];
}

/** @param {any} wallet @param {unknown} _ @param {AbortSignal} signal */
export async function collect({ home: { region, key, address, number }, pin }, _, signal) {
  const payee = { region, key, address, number, mayOrder: (/** @type {Record<string, string>} */ fields) => pin.check(fields.pin), pinField: () => pin.field() };
  return [heading(t("Collect from others"), "#mandates"), await collection(payee, signal)];
}
