// @ts-check
// Closing a day cuts the account's history at a line, and keeps the totals since the last cut. So no sale is in two
// closings or in none, whenever the stall shuts. It moves no money, and the ledger knows nothing of it.

import { h } from "/lib/dom.js";
import * as money from "/lib/money.js";
import { form, heading, note } from "/lib/parts.js";
import { lastLine, mostLines, mostShown, readLines } from "/lib/period.js";
import { link, replace } from "/lib/router.js";
import { count, moment, t } from "/lib/words.js";
import { download } from "/till/csv.js";
import { cutOf, digestOf, digestsUpTo } from "/till/cut.js";
import { readReport, totalsList } from "/till/report.js";
import { partyOf } from "/till/trade.js";

/** @typedef {import("/lib/period.js").Line} Line */

/**
 * @typedef {object} Closing
 * @property {import("/lib/period.js").Bounds & { before: number }} bounds
 * @property {number} since
 * @property {number} time
 * @property {number[]} [digests] of the account's newest lines, which end with its own last
 * @property {string[]} [crossings] the newest sales from abroad, and refunds of them, that this closing or an earlier one counted
 * @property {string[]} [locals] likewise, the newest local sales
 * @property {number[]} [repeats] the seqs of its lines that brought one of those back
 * @property {import("/till/report.js").Totals} [totals] unless there were too many lines
 */

/** @param {any} till */
const shelfName = ({ day }) => `closings/${day.account.address}`;

/** @param {any} till @returns {Promise<Closing[]>} */
const closingsOf = async (till) => (await till.network.shelf.get(shelfName(till))) ?? [];

/** @param {any} till */
const firstSeenName = ({ day }) => `first seen/${day.account.address}`;

/** Notes how far the history had got when this device's till first saw it. @param {any} till */
export function noteFirstSight(till) {
  const { account } = till.day;
  function note() {
    if (account.contact !== "live") return;
    account.removeEventListener("change", note);
    const { seq } = account.summary;
    till.network.shelf.update(firstSeenName(till), (kept = seq) => kept).catch(console.warn);
  }
  account.addEventListener("change", note);
}

/**
 * A first closing begins with today. But a stall may shut after midnight, so it has yesterday too if the till was here for some of that.
 *
 * @param {any} till
 * @param {number} now
 * @param {import("/lib/period.js").Bounds} bounds
 */
async function firstCut(till, now, bounds) {
  /** @param {number} hours */
  async function cutAt(hours) {
    const since = new Date(now).setHours(hours, 0, 0, 0);
    return { since, after: (await lastLine(till.day.account, { ...bounds, until: since }))?.seq ?? 0 };
  }
  const today = await cutAt(0);
  return (await till.network.shelf.get(firstSeenName(till))) < today.after ? cutAt(-24) : today;
}

/**
 * Whether lines have been lost from a closing of an earlier release, which did not note what they were.
 *
 * @param {Pick<Closing, "bounds" | "digests">[]} closings oldest first
 */
function lostUnknownLines(closings) {
  let end = 0;
  for (const { bounds, digests } of closings) {
    if ((bounds.after ?? 0) < end) return true;
    if (!digests) end = bounds.before - 1;
  }
  return false;
}

/** Only the newest closing needs more than its last line's digest. @param {Closing} closing */
const superseded = (closing) => ({ ...closing, digests: closing.digests?.slice(-1), crossings: undefined, locals: undefined });

/** What a sale from abroad, or its refund, shares with the line that books it again after a restore or a rollback. @param {Line} line */
function crossingOf(line) {
  const id = line.corrects?.export ?? line.export;
  return id ? [id, partyOf(line), line.amount].join() : "";
}

/** What a local sale shares with the same payment, made again under its id once a restore has forgotten it. @param {Line} line */
const localOf = (line) => (line.kind === "received" ? [line.order, partyOf(line), line.amount].join() : "");

/** @param {any} till @param {unknown} _ @param {AbortSignal} signal */
export async function closeDay(till, _, signal) {
  const { day, network } = till;
  const earlier = await closingsOf(till);
  const last = earlier.at(-1);
  const { seq, history } = await day.account.ask("");
  const now = day.account.region.clock.now();
  const { since, after } = last ? { since: last.time, after: await cutOf(day.account, last, history) } : await firstCut(till, now, { before: seq + 1, history });
  const bounds = { after, before: seq + 1, history };
  const counted = new Set(last?.crossings);
  const countedLocals = new Set(last?.locals);
  const mayHaveCountedAny = lostUnknownLines([...earlier, { bounds }]);
  // While no line has been lost here, an export's id can come twice only because its source has used it again.
  const hasLostLines = [...earlier, { bounds }].some(({ bounds }, i) => i > 0 && (bounds.after ?? 0) < earlier[i - 1].bounds.before - 1);
  /** @param {Line} line */
  function isRepeat(line) {
    if (line.corrects) return mayHaveCountedAny || counted.has(crossingOf(line));
    return hasLostLines && (line.kind === "imported" ? counted.has(crossingOf(line)) : countedLocals.has(localOf(line)));
  }
  const { totals, whole, lines, sales, refunds } = await readReport(day, bounds, signal, isRepeat);
  const time = Math.max(now, (lines.at(-1)?.time ?? 0) + 1);
  async function close() {
    const inherited = last && whole ? digestsUpTo(last, after) : [];
    // A restore may reach back beyond the beginning of a first closing, though not into the archive.
    const before = last || !after || !whole ? [] : (await readLines(day.account, { before: after + 1, history, in_reach: true }, signal)).lines;
    const digests = inherited.concat(await Promise.all([...before, ...lines].map(digestOf))).slice(-mostLines);
    const crossings = [...counted, ...[...sales, ...refunds].map(crossingOf).filter(Boolean)].slice(-mostLines);
    const locals = [...countedLocals, ...sales.map(localOf).filter(Boolean)].slice(-mostLines);
    const repeats = lines.filter(isRepeat).map((line) => line.seq);
    const closed = { bounds, since, time, digests, crossings, locals, repeats, totals: whole ? totals : undefined };
    const add = (/** @type {Closing[]} */ all = []) => (all.length === earlier.length ? [...all.map(superseded), closed] : all);
    await network.shelf.update(shelfName(till), add); // If another tab was first, its closing is the one to show.
    replace("closing", { number: earlier.length + 1 });
  }
  /** @param {Closing} closing @param {number} i */
  const row = ({ time, totals }, i) =>
    h("li", h("a.row", { href: link("closing", { number: i + 1 }) }, h("span.what", moment(time)), totals && h("b.sum", money.digits(totals.taken - totals.refunded))));
  return [
    heading(t("Close the day")),
    last && after < last.bounds.before - 1 && note("wait", t("The ledger has been restored since the last closing, and may have forgotten some of its sales.")),
    !last && h("p.aside", t("This is the first closing on this device, which does not know what another has closed.")),
    h(
      "section.card.stack",
      h("h2", t("Since {time}", { time: moment(since) })),
      whole ? totalsList(totals) : note("wait", t("There are over {number} lines, which is too many to add up here. The command line's statement has them all.", { number: count(mostLines) })),
      form(close, h("p.aside", t("Payments that come after this screen opened count in the next closing.")), h("button", whole ? t("Close it now") : t("Close it without totals"))),
    ),
    earlier.length > 0 && [h("h2", t("Earlier closings")), h("ul.card.rows", earlier.map(row).slice(-mostShown).reverse())],
  ];
}

/** @param {any} till @param {{ number?: string }} query */
export async function closing(till, { number }) {
  const closed = (await closingsOf(till))[Number(number) - 1];
  if (!closed) throw new Error(t("This device has no such closing."));
  const { bounds, since, time, totals } = closed;
  async function save() {
    const { history } = await till.day.account.ask("");
    const report = await readReport(till.day, { ...bounds, history }, undefined, ({ seq }) => Boolean(closed.repeats?.includes(seq)));
    // A closing of an earlier release has no digests.
    const stands = closed.digests
      ? (await cutOf(till.day.account, closed, history)) === bounds.before - 1
      : history === bounds.history || JSON.stringify(report.totals) === JSON.stringify(totals);
    if (!stands) throw new Error(t("A restore has forgotten some of this closing's lines. Download its days from Past sales instead."));
    download(report, `closing-${number}`);
  }
  return [
    heading(t("Closing {number}", { number: Number(number) }), "#close"),
    h(
      "section.card.stack",
      h("p", t("From {time} to {end}.", { time: moment(since), end: moment(time) })),
      totals ? totalsList(totals) : note("wait", t("It had too many lines to add up.")),
      totals && form(save, h("button.quiet", t("Download as CSV"))),
    ),
    h("a.button", { href: "#" }, t("Back to the till")),
  ];
}
