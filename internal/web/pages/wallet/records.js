// @ts-check
// The screens that look back: one line's details, a search, and a statement.

import { saveCSV, statementRows } from "/lib/csv.js";
import { h } from "/lib/dom.js";
import * as money from "/lib/money.js";
import { badge, facts, figure, heading, note } from "/lib/parts.js";
import { balances, boundsOf, dateOf, lineAt, matches, mostLines, mostShown, readLines, searchForm, sum } from "/lib/period.js";
import { inconclusive } from "/lib/problem.js";
import { link, replace } from "/lib/router.js";
import { count, moment, plural, t } from "/lib/words.js";
import { byDay, describeMemo, nameOn, relationOf, titleOf } from "/wallet/history.js";
import { mistakeLink } from "/wallet/mistakes.js";

/** @typedef {import("/lib/period.js").Line} Line */

/** @param {any} wallet @param {Record<string, string>} query */
export async function details(wallet, query) {
  const { names, key } = wallet;
  const account = await wallet.ownAccount(query.address);
  let isSaved = false;
  /** @type {Line} */
  const line = await lineAt(account, query).catch((problem) => {
    const saved = account.recent.lines.find((/** @type {Line} */ { seq, history = "" }) => `${seq}` === query.seq && history === (query.history ?? ""));
    isSaved = problem.answer && inconclusive(problem) && saved;
    return isSaved ? saved : Promise.reject(problem);
  });
  const { counterparty = "" } = line;
  const isPerson = line.amount !== 0 && counterparty && !counterparty.includes("-0-") && !wallet.owns(counterparty);
  if (isPerson && !isSaved && !line.name && !names.learnt(counterparty)) {
    const payee = await account.region.ask(`/v1/payees/${counterparty}`, { key }).catch(console.debug);
    if (payee?.name) await names.write("learnt", [counterparty, payee.name]);
  }
  if (line.name && !names.learnt(counterparty)) await names.write("learnt", [counterparty, line.name]);
  return [
    heading(titleOf(line)),
    isSaved && note("wait", t("{island} is not answering. This is as the device last saw it.", { island: account.region.title })),
    h(
      "section.card.stack",
      line.amount !== 0 && h("div.centred", figure(line.amount)),
      facts(
        [relationOf(line), isPerson && names.learnt(counterparty)],
        [t("Your contact"), names.contact(counterparty)],
        [t("Address"), line.amount !== 0 && counterparty],
        [t("Memo"), describeMemo(wallet, line)],
        [t("Time"), moment(line.time)],
        [t("Balance after"), money.format(line.balance)],
        [t("Line"), t("{number} of {address}", { number: line.seq, address: account.address })],
        [t("Order"), line.order],
      ),
    ),
    wallet.owns(account.address) && mistakeLink(account, line),
    isPerson && account.spends && h("a.button.quiet", { href: link("new-payment", { to: counterparty }) }, t("Pay this address")),
    isPerson && !names.contact(counterparty) && h("a.button.quiet", { href: link("contact", { address: counterparty }) }, t("Save as a contact")),
  ];
}

/** With no dates it shows this month. @param {any} wallet @param {Record<string, string>} query @param {AbortSignal} signal */
export async function search(wallet, { address, ...asked }, signal) {
  const account = await wallet.ownAccount(address);
  const today = dateOf(account.region.clock.now() ?? Date.now());
  const wanted = Object.keys(asked).length ? asked : { first: today.replace(/\d+$/, "01"), last: today };
  const results = h("div.screen", h("p.loading", { role: "status" }, t("Reading the history…")));
  found(wallet, account, wanted, signal)
    .catch((problem) => note("wait", problem.message))
    .then((content) => results.replaceChildren(h("div.screen", content)));
  return [heading(t("Search and statements")), searchForm(wanted, (fields) => replace("search", { ...fields, address, shown: "yes" }), results)];
}

/** Says what a search leaves out. @param {any} wallet @param {any} account */
async function notSearched(wallet, account) {
  const others = [wallet.home.region, ...wallet.purseRegions].filter((region) => region !== account.region);
  /** @param {any} region */
  async function elsewhere(region) {
    const other = region === wallet.home.region ? wallet.home : await wallet.knownPurse(region);
    return h("p.aside", `${t("{account} was not searched.", { account: wallet.describe(region) })} `, other && h("a", { href: link("search", { address: other.address }) }, t("Look there")));
  }
  return [await Promise.all(others.map(elsewhere)), h("p.aside", t("A payee is found by name only if this device knows the name. The address always works."))];
}

/** Marks the payments abroad that did not arrive, or have not yet. One may come back after any period. @param {any} account @param {Line[]} shown @param {AbortSignal} signal */
async function exportBadges(account, shown, signal) {
  const first = shown.find(({ kind }) => kind === "exported");
  if (!first) return undefined;
  const pending = new Set((await account.ask("/exports")).exports.map((/** @type {{ id: string }} */ { id }) => id));
  const { lines } = await readLines(account, { after: first.seq, history: first.history }, signal);
  const returned = new Set(lines.filter(({ kind }) => kind === "returned").map((line) => line.export));
  return (/** @type {Line} */ line) => (returned.has(line.export) ? badge("plain", t("returned")) : pending.has(line.export) && badge("wait", t("waiting to hear")));
}

/** @param {any} wallet @param {any} account @param {import("/lib/period.js").Search} wanted @param {AbortSignal} signal */
async function found(wallet, account, wanted, signal) {
  const bounds = boundsOf(wanted);
  const { lines, whole } = await readLines(account, bounds, signal);
  const hits = lines.filter((line) => matches(line, wanted.q, titleOf(line), nameOn(wallet, line), wallet.names.learnt(line.counterparty)));
  const shown = hits.slice(-mostShown);
  const moved = lines.filter((line) => line.amount);
  const { opening, closing } = await balances(account, bounds, lines);
  const file = `${account.address}-${wanted.first ?? "start"}-to-${wanted.last ?? "now"}.csv`;
  return [
    !whole && note("wait", t("Only the newest {number} lines were read. Choose fewer days to see the rest, or for a statement.", { number: count(mostLines) })),
    whole &&
      !wanted.q &&
      h(
        "section.card.stack",
        h("h2", t("Statement")),
        facts(
          [t("Opening balance"), money.format(opening)],
          [t("Money in"), money.format(sum(moved.filter((line) => line.amount > 0)))],
          [t("Money out"), money.format(-sum(moved.filter((line) => line.amount < 0)))],
          [t("Closing balance"), money.format(closing)],
        ),
        h("button.quiet", { onclick: () => saveCSV(file, statementRows(moved, (line) => nameOn(wallet, line))) }, t("Download as CSV")),
      ),
    h("p", { role: "status" }, plural(hits.length, "{count} line found.", "{count} lines found."), hits.length > mostShown && ` ${t("These are the newest {number}.", { number: mostShown })}`),
    wanted.q && (await notSearched(wallet, account)),
    h("section.stack.history", byDay(wallet, account, shown, await exportBadges(account, shown, signal))),
  ];
}
