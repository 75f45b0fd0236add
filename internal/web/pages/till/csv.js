import { h } from "/lib/dom.js";
import * as money from "/lib/money.js";

// A spreadsheet runs a cell that begins like a formula, quoted or not. One that splits at semicolons sees a cell begin
// after each of those too. The apostrophe makes it text.
const cell = (text = "") => `"${text.replace(/(^|;)(?=[\s"]*[=+\-@＝＋－＠])/g, "$1'").replaceAll('"', '""')}"`;

/** Saves every line of the day that moved money, so that the file adds up to the balance. */
export function download(day) {
  const row = (line) => [
    line.seq,
    new Date(line.time).toISOString(),
    line.kind,
    money.plain(line.amount),
    money.plain(line.balance),
    line.counterparty,
    day.refundOf(line) || "",
    cell(line.memo),
  ];
  const rows = [
    "line,time,kind,amount,balance,counterparty,refunds_line,memo",
    ...day.lines.filter((line) => line.amount).map(row),
  ];
  const file = new Blob(["\ufeff", rows.join("\r\n"), "\r\n"], { type: "text/csv" });
  const date = new Date(day.midnight).toLocaleDateString("sv"); // 2027-01-31
  h("a", { href: URL.createObjectURL(file), download: `${day.account.address}-${date}.csv` }).click();
}
