// Amounts are whole minor units, and pass to and from text without ever being fractions.

import { readAmount } from "/lib/typed-amount.js";

let currency;

export const useCurrency = (charters) => (currency = charters);
export const code = () => currency.code;

/** 123456 is "1234.56". */
export function plain(amount) {
  const all = String(Math.abs(amount)).padStart(currency.decimals + 1, "0");
  const point = all.length - currency.decimals;
  return (amount < 0 ? "-" : "") + all.slice(0, point) + (currency.decimals ? "." : "") + all.slice(point);
}

export const digits = (amount) =>
  plain(amount)
    .replace(/\d+/, (whole) => whole.replace(/\B(?=(\d{3})+$)/g, ","))
    .replace("-", "−");
export const signed = (amount) => (amount > 0 ? "+" : "") + digits(amount);
export const format = (amount) => `${digits(amount)}\u00a0${currency.code}`;

export function parse(text = "") {
  const amount = readAmount(text, currency, plain(1240));
  if (amount < 1) throw new Error(`Write an amount above zero, such as ${plain(1240)}.`);
  return amount;
}
