// @ts-check
// The account's daily limit. The ledger keeps it, and these screens only show it and ask for another.

import { h } from "/lib/dom.js";
import * as money from "/lib/money.js";
import { orderForm } from "/lib/order-form.js";
import * as orders from "/lib/orders.js";
import { facts, field, heading, note } from "/lib/parts.js";
import { link } from "/lib/router.js";
import { inEnglish, moment, t } from "/lib/words.js";

/** @typedef {{ daily: number, left: number, raise?: { daily: number, from: number } }} Limit */

const suggested = "1000";

/** @param {number} daily */
const describe = (daily) => (daily ? money.format(daily) : t("None"));

/** @param {number} [daily] */
export const limitField = (daily) =>
  field(
    t("Daily limit in {currency}", { currency: money.code() }),
    { name: "daily", inputmode: "decimal", required: true, value: money.typed(daily ?? money.parse(suggested)) },
    t("The most that you, or a thief with this phone, can take from the account in 24 hours, besides what is in travel purses. Raising it later takes a day."),
  );

/** What is left changes with each payment from any device, so it is shown only if the island has just said. @param {any} account */
export async function limitFacts(account) {
  const isFresh = await account.refresh().then(() => true, console.debug);
  if (!account.summary) return undefined;
  /** @type {Limit | undefined} */
  const limit = account.summary.limit;
  return [
    facts([inEnglish("Daily limit"), describe(limit?.daily ?? 0)], [t("Left for now"), isFresh && limit && money.format(limit.left)]),
    !isFresh && note("wait", t("That is as this device last saw it. Only {island} knows what is left, and it has not said.", { island: account.region.title })),
  ];
}

/** A raise that the member did not ask for is a thief's, so her first screen shows it too. @param {Limit} [limit] */
export function raiseNote(limit) {
  if (!limit?.raise) return undefined;
  const { daily, from } = limit.raise;
  return note(
    "wait",
    daily ? t("The daily limit rises to {amount} on {time}.", { amount: money.format(daily), time: moment(from) }) : t("The daily limit ends on {time}.", { time: moment(from) }),
    " ",
    h("a", { href: "#limit" }, t("Stop that")),
  );
}

/** @param {any} wallet @param {{ none?: string }} query @param {AbortSignal} signal */
export async function changeLimit(wallet, { none }, signal) {
  const { home } = wallet;
  const named = await orders.naming(home, "set_limit"); // It comes first, so that it is no newer than what is shown.
  await home.refresh();
  /** @type {Limit | undefined} */
  const limit = home.summary.limit;
  /** @param {Record<string, string>} fields */
  function compose(fields) {
    const daily = none ? 0 : money.parse(fields.daily);
    const waits = limit && (!daily || daily > limit.daily);
    const details = [[inEnglish("Daily limit"), describe(daily)], [t("From"), waits ? t("24 hours after this order") : t("Now")]];
    return [home, named(orders.setLimit(daily)), { title: inEnglish("Daily limit"), done: waits ? inEnglish("Asked for") : inEnglish("Limit set"), facts: details }];
  }
  return [
    heading(none ? t("No daily limit") : t("Daily limit"), "#safety"),
    h(
      "section.card",
      orderForm(
        wallet,
        { compose, consent: t("I mean to change my limit"), signal },
        none ? note("bad", t("With no limit, a thief who learns your PIN can take all your money.")) : limitField(limit?.daily),
        h("p.aside", t("A lower limit holds at once, and stops any raise. A registrar can raise it without the wait.")),
        h("button", none ? t("End the limit") : t("Set the limit")),
      ),
    ),
    limit && !none && h("a.button.quiet", { href: link("limit", { none: "yes" }) }, t("Have no limit")),
  ];
}

/** Keeps the limit that a member chose, until `setFirstLimit` has had it decided. @param {any} network @param {string} address @param {number} daily */
export const chooseFirstLimit = (network, address, daily) => network.shelf.put(`limit/${address}`, { id: orders.newID(), daily });

/** Says so if the account still lacks that limit. @param {any} network @param {any} home */
export async function notYetInForce(network, { address, summary, region }) {
  const chosen = summary && !summary.limit && (await network.shelf.get(`limit/${address}`));
  return chosen && note("wait", t("You chose {amount}, which is not in force yet. The wallet sets it when it can next reach {island}.", { amount: money.format(chosen.daily), island: region.title }));
}

/**
 * Sends that limit, if it is still to be sent. The phone may have lost its network.
 *
 * @param {any} network
 * @param {{ key: any, address: string }} holder
 */
export async function setFirstLimit(network, { key, address }) {
  const chosen = await network.shelf.get(`limit/${address}`);
  if (!chosen) return;
  const { region, number } = network.locate(address);
  const named = await orders.naming({ region, key, address }, "set_limit");
  const { limit } = await region.ask(`/v1/accounts/${address}`, { key });
  if (!limit) {
    const body = await orders.signOrder({ region, number, key }, chosen.id, named(orders.setLimit(chosen.daily)));
    await region.ask("/v1/orders", { body }).catch((/** @type {any} */ problem) => problem.receipt ?? Promise.reject(problem));
  }
  await network.shelf.put(`limit/${address}`, undefined);
}
