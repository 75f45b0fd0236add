import { cell, localTime, saveCSV, zoneAt } from "/lib/csv.js";
import * as money from "/lib/money.js";
import { partyOf } from "/till/trade.js";

/**
 * Saves every line of the day that moved money, with the times that the screen shows. The amounts add up to the change
 * in the balance, and the last column to the takings.
 */
export function download(day, name = localTime(day.midnight).split(" ")[0]) {
  const countsAs = (line) => (day.isSale(line) ? "sale" : day.refundOf(line) ? "refund" : "other");
  const row = (line) => [
    line.seq,
    localTime(line.time),
    line.kind,
    money.plain(line.amount),
    money.plain(line.balance),
    line.purpose === "load" ? `purse on ${partyOf(line).split("-")[0]}` : partyOf(line),
    day.refundOf(line) || "",
    cell(day.items.memoOf(line)),
    zoneAt(line.time),
    countsAs(line),
    money.plain(countsAs(line) === "other" ? 0 : line.amount),
  ];
  const rows = [
    "line,time,kind,amount,balance,counterparty,refunds_line,memo,time_zone,counts_as,takings",
    ...day.lines.filter((line) => line.amount).map(row),
  ];
  saveCSV(`${day.account.address}-${name}.csv`, rows);
}
