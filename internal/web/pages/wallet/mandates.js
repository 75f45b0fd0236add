// @ts-check
// The account's mandates. The ledger keeps them, so every device shows the same, a thief's among them.

import { collection } from "/lib/collect.js";
import { h } from "/lib/dom.js";
import * as money from "/lib/money.js";
import { orderForm } from "/lib/order-form.js";
import * as orders from "/lib/orders.js";
import { amountField, badge, choice, facts, field, form, heading, note } from "/lib/parts.js";
import { link, replace } from "/lib/router.js";
import { moment } from "/lib/words.js";

/** @typedef {{ period: string, amount: number, time: number, refusal?: string }} Collection */
/** @typedef {{ payee: string, name: string, cap: number, every: string, given: number, ended?: boolean, total: number, taken: Collection[], missed?: Collection }} Mandate */
/** @typedef {{ to: string, for: string, amount: string, every: string }} Terms */

/** @type {Record<string, string>} */
const whyMissed = {
  insufficient_funds: "your balance was too small",
  over_daily_limit: "it was over your daily limit",
  account_frozen: "your account was frozen",
  account_closed: "your account is closed",
};

/** @param {any} wallet @param {string} address */
const nameOf = ({ names, home }, address) => (address.includes("-0-") ? `${home.region.title}'s treasury` : names.of(address));

/** @param {number} cap @param {string} every */
const termsOf = (cap, every) => `${money.format(cap)} a ${every}`;

/** @param {any} wallet */
export async function mandates(wallet) {
  const { home } = wallet;
  /** @type {{ mandates: Mandate[] }} */
  const { mandates: given } = await home.ask("/mandates");
  const liveFirst = given.toReversed().sort((a, b) => Number(Boolean(a.ended)) - Number(Boolean(b.ended)));
  return [
    heading("Mandates"),
    liveFirst.map((mandate) => card(wallet, mandate)),
    !given.length && h("p.aside", "A mandate lets one payee collect rent, dues or fees from your account. You have given none."),
    home.spends && h("a.button", { href: "#new-mandate" }, "Give a mandate"),
    home.spends && h("a.button.quiet", { href: "#collect" }, "Collect from others"),
  ];
}

/** @param {any} wallet @param {Mandate} mandate */
function card(wallet, { payee, name, cap, every, given, ended, total, taken, missed }) {
  const terms = { to: payee, for: name, amount: money.plain(cap), every };
  return h(
    "section.card.stack",
    h("h2", h("bdi", name), " ", ended && badge("plain", "Ended")),
    facts(["To", nameOf(wallet, payee)], ["Address", payee], ["Up to", termsOf(cap, every)], ["Given", moment(given)], ["Taken in all", money.format(total)]),
    missed && note("wait", `${money.format(missed.amount)} for ${missed.period} was not taken: ${whyMissed[missed.refusal ?? ""]}.`, !ended && " The payee may try again in that period."),
    taken.length > 0 && facts(...taken.toReversed().map(({ period, amount, time }) => [period, `${money.format(amount)}, on ${moment(time)}`])),
    wallet.home.spends &&
      h(
        "div.buttons",
        h("a.button.quiet", { href: link("new-mandate", terms) }, ended ? "Give it again" : "Change it"),
        !ended && h("a.button.quiet", { href: link("end-mandate", { to: payee, for: name }) }, "End it"),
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
    heading("Give a mandate", "#mandates"),
    h(
      "section.card",
      form(
        review,
        field("To", { name: "to", class: "code", value: query.to, required: true, autocapitalize: "none", spellcheck: "false" }, `An address on ${wallet.home.region.title}.`),
        field("For", { name: "for", value: query.for, required: true, placeholder: "rent", autocapitalize: "none" }, "Use the payee's own word for it."),
        amountField(query.amount),
        choice("At most once a", "every", orders.intervals.map((every) => [every, every]), query.every ?? "month"),
        h("button", "Review"),
      ),
    ),
  ];
}

/** @param {any} wallet @param {string} address */
async function findLocal({ network, home }, address) {
  const to = await network.find(address);
  if (to.region !== home.region) throw new Error(`A mandate can be given only to an account on ${home.region.title}.`);
  return to;
}

/** Nothing in a link is believed: the payee's name comes from the ledger. @param {any} wallet @param {Terms} terms */
async function check(wallet, terms) {
  const { home, key } = wallet;
  const [name, cap, to] = [orders.mandateName(terms.for), money.parse(terms.amount), await findLocal(wallet, terms.to)];
  const payee = await home.region.ask(`/v1/payees/${terms.to.trim()}`, { key });
  if (payee.state === "closed") throw new Error("That account is closed.");
  if (payee.address === home.address) throw new Error("That is your own account.");
  return { name, cap, payee, body: orders.giveMandate(to.number, name, cap, terms.every) };
}

/** @param {any} wallet @param {Terms} terms @param {AbortSignal} signal */
export async function giveMandate(wallet, terms, signal) {
  if (!terms.to || !terms.for || !terms.amount || !terms.every) return newMandate(wallet, terms);
  const { home, names } = wallet;
  const named = await orders.naming(home, "give_mandate"); // It comes first, so that it is no newer than what is shown.
  const [{ name, cap, payee, body }, { mandates: given }] = await Promise.all([check(wallet, terms), home.ask("/mandates"), home.refresh()]);
  if (payee.name) await names.write("learnt", [payee.address, payee.name]);
  const earlier = given.find((/** @type {Mandate} */ other) => other.payee === payee.address && other.name === name && !other.ended);
  const details = [["To", nameOf(wallet, payee.address)], ["Address", payee.address], ["For", name], ["Up to", termsOf(cap, terms.every)]];
  const about = { title: "Mandate", done: "Mandate given", facts: details };
  const daily = home.summary.limit?.daily;
  return [
    heading("Check and give", link("new-mandate", terms)),
    note("bad", "This payee can then take your money without asking. Nobody needs a mandate in order to pay you."),
    h(
      "section.card",
      orderForm(
        wallet,
        { compose: () => [home, named(body), about], consent: "I mean to let this payee collect", signal },
        facts(...details, ["In place of", earlier && termsOf(earlier.cap, earlier.every)]),
        daily < cap && note("wait", `Your daily limit is ${money.format(daily)}, so a larger collection would be refused.`),
        h("p.aside", `It begins with this ${terms.every}, and lasts until you end it, or remove this device.`),
        h("button", "Give the mandate"),
      ),
    ),
  ];
}

/** @param {any} wallet @param {Terms} terms @param {AbortSignal} signal */
export async function endMandate(wallet, { to, for: name }, signal) {
  const body = orders.endMandate((await findLocal(wallet, to)).number, name);
  const about = { title: "Ending a mandate", done: "Mandate ended", facts: [["To", nameOf(wallet, to)], ["Address", to], ["For", name]] };
  return [
    heading("End a mandate", "#mandates"),
    h(
      "section.card",
      orderForm(
        wallet,
        { compose: () => [wallet.home, body, about], consent: "I mean to end this mandate", signal },
        facts(...about.facts),
        h("p.aside", "It ends at once. What has been taken comes back only if the payee refunds it."),
        h("button", "End the mandate"),
      ),
    ),
  ];
}

/** @param {any} wallet @param {unknown} _ @param {AbortSignal} signal */
export async function collect({ home: { region, key, address, number }, pin }, _, signal) {
  const payee = { region, key, address, number, mayOrder: (/** @type {Record<string, string>} */ fields) => pin.check(fields.pin), pinField: () => pin.field() };
  return [heading("Collect from others", "#mandates"), await collection(payee, signal)];
}
