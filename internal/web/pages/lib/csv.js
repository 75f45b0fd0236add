// @ts-check

import { h } from "/lib/dom.js";
import { memoOn } from "/lib/mistakes.js";
import * as money from "/lib/money.js";

// A spreadsheet runs a cell that begins like a formula, quoted or not. One that splits at semicolons sees a cell begin
// after each of those too. The apostrophe makes it text.
const defused = (/** @type {string} */ text) => text.replace(/(^|;)(?=[\s"]*[=+\-@＝＋－＠])/g, "$1'");
// It also makes 7 of "007", a date of "1/2" or "March 3", and 100000 of "1e5". A short whole number comes to no harm.
const looksLikeValue = /^(?![1-9]\d{0,10}$)(?=.*\d)([\s\d.,:/%$€£()+-]|e|[ap]m|jan(uary)?|feb(ruary)?|mar(ch)?|apr(il)?|may|june?|july?|aug(ust)?|sep(t|tember)?|oct(ober)?|nov(ember)?|dec(ember)?)+$/i;
const looksLikeConstant = /^\s*(true|false|#n\/a|#[a-z/0]+[!?])\s*$/i;

export function cell(text = "") {
  const safe = defused(text);
  return `"${looksLikeValue.test(safe) || looksLikeConstant.test(safe) ? "'" : ""}${safe.replaceAll('"', '""')}"`;
}

// Sweden writes dates as ISO 8601 does, and with the space that spreadsheets know.
export const localTime = new Intl.DateTimeFormat("sv", { dateStyle: "short", timeStyle: "medium" }).format;

/** "UTC+01:00". A spreadsheet would take a bare offset for a formula. @param {number} time */
export function zoneAt(time) {
  const east = -new Date(time).getTimezoneOffset();
  return `UTC${east < 0 ? "-" : "+"}${new Date(Math.abs(east) * 60e3).toISOString().slice(11, 16)}`;
}

/** Has the browser save rows, each of them text or a list of cells. @param {string} name @param {unknown[]} rows */
export function saveCSV(name, rows) {
  const file = new Blob(["\ufeff", rows.join("\r\n"), "\r\n"], { type: "text/csv" });
  /** @type {HTMLElement} */ (h("a", { href: URL.createObjectURL(file), download: name })).click();
}

/** @typedef {import("/lib/period.js").Line} Line */

/** A load names account 0, as a payment to a treasury does, since its island chooses the purse's number. @param {Line} line */
function partyOn({ corrects, purpose, counterparty: booked }) {
  const party = corrects?.counterparty ?? booked;
  const [region, number] = party?.split("-") ?? [];
  return purpose === "load" && number === "0" ? `purse on ${region}` : party;
}

/** @param {Line[]} lines @param {(line: Line) => string | undefined} nameOn */
export const statementRows = (lines, nameOn) => [
  "line,time,time_zone,kind,amount,balance,counterparty,name,memo",
  ...lines.map((line) => [
    line.seq,
    localTime(line.time),
    zoneAt(line.time),
    line.kind,
    money.plain(line.amount),
    money.plain(line.balance),
    partyOn(line),
    cell(nameOn(line)),
    cell(memoOn(line)),
  ]),
];
