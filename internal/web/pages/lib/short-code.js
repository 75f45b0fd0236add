// A till's short code, for a phone that cannot scan: the till's address, and eight more characters. Those hold the sale's
// reference, and a check of both it and the amount, which the buyer types apart.

import { t } from "/lib/language.js";

const alphabet = "0123456789abcdefghjkmnpqrstvwxyz"; // as in an address
// A prime above the alphabet's size, so that any one wrong digit of the amount, and nearly any other slip, is caught.
const modulus = 251;

const checkOf = (reference, amount) => (reference + (amount % modulus)) % modulus;

/** What identifies a sale in a payment's memo: the till's reference at its end, or else all of it. */
export const saleOf = (memo = "") => /#[0-9a-f]{8}$/.exec(memo)?.[0] ?? memo;

export function shortCode(address, amount, sale) {
  const reference = parseInt(sale, 16);
  const digits = (reference * 256 + checkOf(reference, amount)).toString(32).padStart(8, "0");
  const tail = Array.from(digits, (digit) => alphabet[parseInt(digit, 32)]).join("");
  return `${address}-${tail.slice(0, 4)}-${tail.slice(4)}`;
}

/** Returns { address, sale }, or undefined if the text has not the shape of a short code. */
export function readShortCode(text, amount) {
  const spelt = text
    .trim()
    .toLowerCase()
    .replace(/[\s-]+/g, "-");
  const [, address, tail] = /^([a-z0-9]+-\d+-\w{4})-(\w{4}-?\w{4})$/.exec(spelt) ?? [];
  if (!address) return undefined;
  const digits = Array.from(tail.replace("-", "").replace(/o/g, "0").replace(/[il]/g, "1"), (c) => alphabet.indexOf(c));
  const number = digits.reduce((number, digit) => number * 32 + digit, 0);
  const reference = Math.floor(number / 256);
  if (digits.includes(-1) || number % 256 !== checkOf(reference, amount))
    throw new Error(t`The code and the amount do not match. Check both against the till.`);
  return { address, sale: reference.toString(16).padStart(8, "0") };
}
