// @ts-check
// A till's short code, for a phone that cannot scan: the till's address, and eight more characters. Those hold the sale's
// reference, and a check of both it and the amount, which the buyer types apart.

import { t } from "/lib/words.js";

const alphabet = "0123456789abcdefghjkmnpqrstvwxyz"; // as in an address
// A prime above the alphabet's size, so that any one wrong digit of the amount, and nearly any other slip, is caught.
const modulus = 251;

/** @param {number} reference @param {number} amount */
const checkOf = (reference, amount) => (reference + (amount % modulus)) % modulus;

/** Ends the code of an amount that the modulus divides, since only such an amount keeps its check when the point slips. @param {number} amount */
const lengthOf = (amount) => (amount % modulus ? "" : alphabet[String(amount).length]);

/** The memo of a sale that is paid by its short code, which does not say what the sale is for. @param {string} sale */
export const bareMemo = (sale) => `#${sale}`;

/**
 * The memo with which a link is paid. A link's own `memo` is part of its sale's id, and a short code must come to the same
 * id. So a till's link has the bare memo, and says apart what the sale is for.
 *
 * @param {Record<string, string>} query
 */
export const memoToPay = ({ memo, sale, item }) => (item && memo === bareMemo(sale) ? `${item} ${memo}` : memo);

/** @param {string} address @param {number} amount @param {string} sale */
export function shortCode(address, amount, sale) {
  const reference = parseInt(sale, 16);
  const digits = (reference * 256 + checkOf(reference, amount)).toString(32).padStart(8, "0");
  const tail = Array.from(digits, (digit) => alphabet[parseInt(digit, 32)]).join("");
  return `${address}-${tail.slice(0, 4)}-${tail.slice(4)}${lengthOf(amount)}`;
}

/** Returns undefined if the text has not the shape of a short code. @param {string} text @param {number} amount */
export function readShortCode(text, amount) {
  const spelt = text.trim().toLowerCase().replace(/[\s-]+/g, "-");
  const [, address, tail] = /^([a-z0-9]+-\d+-\w{4})-(\w{4}-?\w{4}-?\w?)$/.exec(spelt) ?? [];
  if (!address) return undefined;
  const typed = tail.replaceAll("-", "").replace(/o/g, "0").replace(/[il]/g, "1");
  const digits = Array.from(typed.slice(0, 8), (c) => alphabet.indexOf(c));
  const number = digits.reduce((number, digit) => number * 32 + digit, 0);
  const reference = Math.floor(number / 256);
  if (digits.includes(-1) || number % 256 !== checkOf(reference, amount) || typed.slice(8) !== lengthOf(amount))
    throw new Error(t("The code and the amount do not match. Check both against the till."));
  return { address, sale: reference.toString(16).padStart(8, "0") };
}
