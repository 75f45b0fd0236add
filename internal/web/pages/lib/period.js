// @ts-check
// Any part of an account's history, read on request. Nothing here follows a feed.

import { cursor, largestPage } from "/lib/account.js";
import { h } from "/lib/dom.js";
import { identityOf } from "/lib/lines.js";
import * as money from "/lib/money.js";
import { refund } from "/lib/orders.js";
import { field, form } from "/lib/parts.js";
import { latinNumber, t } from "/lib/words.js";

/**
 * @typedef {object} Line
 * @property {number} seq
 * @property {number} time
 * @property {string} kind
 * @property {number} amount
 * @property {number} balance
 * @property {string} [history]
 * @property {string} [counterparty]
 * @property {string} [name]
 * @property {string} [memo]
 * @property {string} [order]
 * @property {string} [export]
 * @property {number} [refunds]
 * @property {string} [purpose] absent from a line that an earlier release saved on the device
 * @property {string} [sale]
 * @property {{ payment: string, amount?: number }} [about]
 * @property {{ export: string, counterparty: string }} [corrects]
 * @property {boolean} [incomplete] set if the node lacks the volume that tells its purpose, or what it is about
 */

/** @typedef {{ from?: number, until?: number, after?: number, before?: number, history?: string, in_reach?: boolean }} Bounds */
/** @typedef {{ q?: string, first?: string, last?: string }} Search Words, and the first and last dates as "2027-01-31". */

// A cheap phone holds this many with ease. A flood can bring a million.
export const mostLines = 50_000;
export const mostShown = 200;

/** Reads one page, newest first. @param {any} account @param {Bounds & { limit: number }} asked */
function ask(account, asked) {
  const given = Object.entries(asked).flatMap(([name, value]) => (value ? [[name, String(value)]] : []));
  return account.ask(`/history?newest_first=true&${new URLSearchParams(given)}`);
}

/**
 * Returns the lines within some bounds, oldest first. If there are too many it gives the newest, which are not `whole`.
 * With `in_reach`, they are cut short of an archive that is away.
 *
 * @param {any} account
 * @param {Bounds} bounds
 * @param {AbortSignal} [signal]
 */
export async function readLines(account, bounds, signal) {
  /** @type {Line[]} */
  const lines = [];
  while (lines.length < mostLines) {
    signal?.throwIfAborted();
    const oldest = lines.at(-1);
    const page = await ask(account, { ...bounds, ...(oldest && { before: oldest.seq, history: oldest.history }), limit: largestPage });
    lines.push(...page.lines);
    if (page.lines.length < largestPage) return { lines: lines.reverse(), whole: true, isCut: Boolean(page.out_of_reach) };
  }
  return { lines: lines.reverse(), whole: false, isCut: false };
}

/** @param {any} account @param {{ seq?: string, history?: string }} query @returns {Promise<Line>} */
export async function lineAt(account, { seq, history }) {
  const { lines } = await account.ask(`/history?${cursor("before", { seq: Number(seq) + 1, history })}&newest_first=true&limit=1`);
  if (lines[0]?.seq !== Number(seq)) throw new Error(t("The account has no such payment."));
  return lines[0];
}

/** @param {any} account @param {Bounds} bounds @returns {Promise<Line | undefined>} */
export const lastLine = async (account, bounds) => (await ask(account, { ...bounds, limit: 1 })).lines[0];

/**
 * Returns the body of a refund, which names its payment by number. A pin stops it after a restore, but a rollback keeps the
 * generation. So the line is read again, and from level 3 the ledger checks its time too, however late the order comes.
 *
 * @param {any} account
 * @param {Line} line
 * @param {{ generation: number }} pin under which the line was read, and the refund will be signed
 * @param {number} amount
 * @param {string} [memo]
 */
export async function refundOf(account, line, pin, amount, memo) {
  const [present, { generation }] = await account.region.pin(async () => lastLine(account, { before: line.seq + 1, history: (await account.ask("")).history }));
  if (generation === pin.generation && !(present && identityOf(present) === identityOf(line)))
    throw new Error(t("The ledger no longer has that payment. Nothing has been sent."));
  return refund(line.seq, amount, memo, line.time);
}

/** The balances before and after the lines of a period, which may have none. @param {any} account @param {Bounds} bounds @param {Line[]} lines */
export async function balances(account, { until, before, history }, lines) {
  if (lines.length) return { opening: lines[0].balance - lines[0].amount, closing: lines[lines.length - 1].balance };
  const balance = (await lastLine(account, { until, before, history }))?.balance ?? 0;
  return { opening: balance, closing: balance };
}

/** @param {Line[]} lines */
export const sum = (lines) => lines.reduce((total, line) => total + line.amount, 0);

/** Whether a line counts in what has been given back of a payment. An adjustment may undo a refund. @param {Line} line */
export const givesBack = ({ purpose, about }) => purpose === "refund" || purpose === "return" || (purpose === "adjustment" && Boolean(about));

/** Days begin in the device's time zone. @param {Search} search @returns {Bounds} */
export function boundsOf({ first, last }) {
  /** @param {string | undefined} date @param {number} hours */
  function timeOf(date, hours) {
    if (!date) return undefined;
    const time = new Date(`${date}T00:00`).setHours(hours);
    if (!(time > 0)) throw new Error(t("That is not a date that the ledger can have."));
    return time;
  }
  if (first && last && first > last) throw new Error(t("The first day is after the last."));
  return { from: timeOf(first, 0), until: timeOf(last, 24) };
}

/** @param {number} time */
export const dateOf = (time) => new Date(time).toLocaleDateString("sv"); // which is ISO 8601's form

/** @param {string} text */
export const fold = (text) => text.replace(/\p{Nd}[\p{Nd}٫٬]*/gu, latinNumber).normalize("NFD").replace(/[\p{M}\p{Bidi_Control}]/gu, "").toLowerCase();

/** Whether every word is in a line's memo, amount or counterparty, or in its other texts. @param {Line} line @param {string} [words] @param {...any} texts */
export function matches(line, words = "", ...texts) {
  const all = fold([line.memo, line.counterparty, line.name, money.plain(line.amount), money.digits(line.amount), ...texts].join(" "));
  return fold(words).split(/\s+/).every((word) => all.includes(word) || word === money.plain(Math.abs(line.amount)).replace(".", ","));
}

/** The results follow the form, but only while it says what they are for. @param {Search} search @param {(search: Search) => void} show @param {Node} [results] */
export function searchForm(search, show, results) {
  const { q, first, last } = search;
  const asking = form(
    (/** @type {Search} */ fields) => boundsOf(fields) && show(fields),
    field(t("Name, memo or amount (optional)"), { name: "q", type: "search", value: q }),
    h("div.pair", field(t("First day"), { name: "first", type: "date", value: first }), field(t("Last day"), { name: "last", type: "date", value: last })),
    h("button", t("Show")),
  );
  const below = h("div.screen", results);
  asking.addEventListener("input", () => {
    const isShown = [...new FormData(/** @type {HTMLFormElement} */ (asking))].every(([name, value]) => value === (search[/** @type {keyof Search} */ (name)] ?? ""));
    below.replaceChildren((isShown && results) || h("p.aside", t("Press Show to see these.")));
  });
  return [h("section.card", asking), results && below];
}
