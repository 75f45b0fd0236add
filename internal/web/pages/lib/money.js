// Amounts are whole minor units, and pass to and from text without ever being fractions.

import { readAmount } from "/lib/typed-amount.js";
import { directed, isolate, localDigits, localNumber, t } from "/lib/words.js";

let currency;
let local;

/** The language's own separators are used only if what they show would be read back as the same amount. */
export function useCurrency(charters) {
  currency = charters;
  local = [1250, 1250000000].every(readsBack) ? localNumber : localDigits;
}

function readsBack(amount) {
  try {
    return readAmount(localNumber(grouped(amount)), currency, "") === amount;
  } catch {
    return false;
  }
}

export const code = () => currency.code;

/** 123456 is "1234.56". */
export function plain(amount) {
  const all = String(Math.abs(amount)).padStart(currency.decimals + 1, "0");
  const point = all.length - currency.decimals;
  return (amount < 0 ? "-" : "") + all.slice(0, point) + (currency.decimals ? "." : "") + all.slice(point);
}

const grouped = (amount) =>
  plain(amount)
    .replace(/\d+/, (whole) => whole.replace(/\B(?=(\d{3})+$)/g, ","))
    .replace("-", "−");
export const digits = (amount) => isolate(local(grouped(amount)));
export const signed = (amount) => isolate((amount > 0 ? "+" : "") + local(grouped(amount)));
export const format = (amount) => isolate(directed(`${digits(amount)}\u00a0${currency.code}`));

/** An amount as the reader would type it. */
export const typed = (amount) => local(plain(amount));
/** The same for a text, if that is exactly what `plain` writes. */
export const retyped = (text) => (plain(Number(text.replace(".", ""))) === text ? local(text) : text);

export function parse(text = "") {
  const amount = readAmount(text, currency, typed(1240));
  if (amount < 1) throw new Error(t("Write an amount above zero, such as {amount}.", { amount: typed(1240) }));
  return amount;
}
