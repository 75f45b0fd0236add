// @ts-check
// A payment's code is a relayed order as text, for a phone to show and a till to scan. docs/api.md spells it.

import { concat, counted, fromHex, toHex, u8 } from "/lib/bytes.js";
import { sign } from "/lib/keys.js";
import { pay } from "/lib/orders.js";
import { t } from "/lib/words.js";

const prefix = "ISLANDLINE";
const base32 = "ABCDEFGHIJKLMNOPQRSTUVWXYZ234567";
const relayedPay = 11;
// Where an order's content has its region, and its body.
const [regionAt, bodyAt] = [36, 66];

/** @param {Iterable<number>} numbers @param {number} width */
const bitsOf = (numbers, width) => Array.from(numbers, (number) => number.toString(2).padStart(width, "0")).join("");

/** An order with one signature is its content, after a length of one or two bytes, and then 97 more. @param {Uint8Array} order */
const contentOf = (order) => order.slice(order[0] < 128 ? 1 : 2, -97);

/**
 * Returns the code of a payment that has been signed. To the ledger the two are one order, but the code's bearer is not told the balance.
 *
 * @param {Uint8Array} payment
 * @param {any} key
 */
export async function codeOf(payment, key) {
  const content = contentOf(payment);
  content[bodyAt] = relayedPay;
  const relayed = concat(counted(content), u8(1), fromHex(key.id), await sign(key, content));
  const groups = bitsOf(relayed, 8).match(/.{1,5}/g) ?? [];
  return prefix + groups.map((bits) => base32[parseInt(bits.padEnd(5, "0"), 2)]).join("");
}

/**
 * Returns the order in a code, or throws unless it pays a sale. Whether it is truly signed is for the region to say.
 *
 * @param {string} code
 * @param {{ to: any, amount: number, memos: string[] }} sale
 */
export function orderFor(code, { to, amount, memos }) {
  const [, digits] = /^ISLANDLINE([A-Z2-7]{290,800})$/.exec(code.trim().toUpperCase()) ?? [];
  if (!digits) throw new Error(t("That is not a payment's code, or it was not all read. Scan it again."));
  const bits = bitsOf([...digits].map((digit) => base32.indexOf(digit)), 5);
  const order = Uint8Array.from(bits.match(/.{8}/g) ?? [], (byte) => parseInt(byte, 2));
  const content = contentOf(order);
  const body = toHex(content.slice(bodyAt));
  const isForSale = memos.some((memo) => body.startsWith(toHex(concat([relayedPay], pay(to, amount, memo).slice(1)))));
  if (!isForSale || content[regionAt] * 256 + content[regionAt + 1] !== to.region.id)
    throw new Error(t("That code does not pay this sale. Nothing was sent."));
  return order;
}
