// @ts-check
// The rule is that of Currency.Parse in Go. charter/testdata/amounts.json holds both to it.

import { latinNumber, localDigits, t, zeroOf } from "/lib/words.js";


// Each gives the whole part, and the fraction. Thousands are set apart only in threes, and never by the fraction's mark.
const forms = [
  /^(\d*)(?:[.,](\d*))?$/,
  /^([1-9]\d{0,2}(?:,\d{3})+)(?:\.(\d*))?$/,
  /^([1-9]\d{0,2}(?:\.\d{3})+)(?:,(\d*))?$/,
  /^([1-9]\d{0,2}(?:[\p{Zs}'’]\d{3})+)(?:[.,](\d*))?$/u,
];
const thousandOrFraction = /^[1-9]\d{0,2}[.,]\d{3}$/;

/** A sum that is copied from right-to-left text has invisible marks around it. */
const trimmed = (/** @type {string} */ text) => text.replace(/^[\s\u061c\u200e\u200f\u2066-\u2069]+|[\s\u061c\u200e\u200f\u2066-\u2069]+$/g, "");

/** @param {string} number */
const digitsOf = (number) => number.replace(/\D/g, "");

/**
 * Returns minor units. It never rounds, and refuses what can mean two things.
 *
 * @param {string} text
 * @param {{ code: string, decimals: number }} currency
 * @param {string} example an amount that is rightly written
 */
export function readAmount(text, { code, decimals }, example) {
  const values = { text: text.trim(), example, currency: code, decimals };
  if (new Set(text.match(/\p{Nd}/gu)?.map(zeroOf)).size > 1) throw new Error(t("“{text}” mixes two kinds of digits. Write an amount such as {example}.", values));
  let number = latinNumber(trimmed(withoutCode(trimmed(text).toUpperCase(), code.toUpperCase())));
  if (/^[-−]/.test(number)) throw new Error(t("“{text}” is below zero. Write an amount such as {example}.", values));
  if (thousandOrFraction.test(number)) {
    const hasComma = number.includes(",");
    if (hasComma && decimals === 0) number = digitsOf(number);
    else if (hasComma || decimals < 3)
      throw new Error(
        t("“{text}” is ambiguous. Write an amount such as {example} for thousands, or else with a point and at most {decimals} decimals.", { ...values, example: localDigits(digitsOf(number)) }),
      );
  }
  const [, whole = "", fraction = ""] = forms.map((form) => form.exec(number)).find(Boolean) ?? [];
  if (!(whole + fraction)) throw new Error(t("“{text}” is not an amount of {currency}. Write an amount such as {example}.", values));
  if (fraction.length > decimals) throw new Error(t("“{text}” has too many decimals. Write an amount such as {example}.", values));
  const amount = Number(digitsOf(whole) + fraction.padEnd(decimals, "0"));
  if (!Number.isSafeInteger(amount)) throw new Error(t("“{text}” is too large. Write an amount such as {example}.", values));
  return amount;
}

/**
 * @param {string} text
 * @param {string} code
 */
function withoutCode(text, code) {
  if (text.endsWith(code)) return text.slice(0, -code.length);
  return text.startsWith(code) ? text.slice(code.length) : text;
}
