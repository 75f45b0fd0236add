// Orders, as docs/formats.md spells them.

import { concat, counted, fromHex, randomHex, toHex, u16, u32, u64, u8, utf8 } from "/lib/bytes.js";
import { sign } from "/lib/keys.js";
import { t } from "/lib/words.js";

const never = u64(0);

/** A deadline by which an order uses its id up, and does nothing else. */
export const longExpired = 1;

export function text(string = "") {
  if (/\p{Cc}/u.test(string)) throw new Error(t("The text has a character that cannot be sent."));
  if (utf8(string).length > 140) throw new Error(t("The text is too long. Shorten it a little."));
  return counted(utf8(string));
}

export const pay = (to, amount, memo) => concat([1], u16(to.region.id), u32(to.number), u64(amount), never, text(memo));
export const cancel = (destination, index) => concat([2], u16(destination), u64(index));
/** @param {number} seq @param {number} amount @param {string} [memo] @param {number} [received] the line's time, from level 3 */
export const refund = (seq, amount, memo, received) => concat([received ? 16 : 4], u64(seq), u64(amount), text(memo), received ? u64(received) : []);
export const addKey = (key, readOnly) => concat([5], fromHex(key), u8(Number(readOnly)));
export const revokeKey = (key) => concat([6], fromHex(key));
export const loadPurse = (region, amount) => concat([7], u16(region.id), u64(amount));
export const sendHome = (region) => concat([8], u16(region.id));
export const setLimit = (daily) => concat([12], u64(daily));
export const intervals = ["day", "week", "month", "quarter", "year"];
/** @param {number} payee @param {string} name @param {number} cap @param {string} every */
export function giveMandate(payee, name, cap, every) {
  if (!intervals.includes(every)) throw new Error(t("A mandate is by the day, week, month, quarter or year."));
  return concat([18], u32(payee), text(name), u64(cap), u8(intervals.indexOf(every) + 1));
}
/** @param {number} payee @param {string} name */
export const endMandate = (payee, name) => concat([19], u32(payee), text(name));
/** As order.MandateName spells it. Go lowers each letter by itself, to one letter. @param {string} typed */
export function mandateName(typed) {
  const visible = typed.replace(/(?![\p{Join_Control}\p{Grapheme_Extend}\u202e])\p{Cf}/gu, "");
  const name = [...visible.trim().replace(/\s+/g, " ").normalize("NFC")].map((letter) => [...letter.toLowerCase()][0]).join("");
  if (!name || utf8(name).length > 40) throw new Error(t("Say in a word or two what it is for, such as rent."));
  return name;
}
export const invite = (invitation, name, days) => concat([33], fromHex(invitation), text(name), u16(days));
export const enrol = (key) => concat([34], fromHex(key));

/**
 * Returns a function that makes a body name an account's "set_limit", "give_mandate" or "freeze" as it stands now, so that it cannot undo a later order.
 * A region below level 4 gives no version, and its nodes may lack the route.
 *
 * @param {{ region: any, key: any, address: string }} account @param {string} setting
 * @returns {Promise<(body: Uint8Array) => Uint8Array>}
 */
export async function naming({ region, key, address }, setting) {
  const { seen } = await region
    .ask(`/v1/seen/${address}/${setting}`, { key })
    .catch((/** @type {any} */ problem) => (["cannot", "not_found"].includes(problem.code) ? {} : Promise.reject(problem)));
  return (body) => (seen ? concat([17], fromHex(seen), body) : body);
}

/** Returns a UUID of version 7, dated to the second, as order.NewID does. The region need not look such an id up. */
export function newID() {
  const time = (Math.max(0, Math.floor(Date.now() / 1000)) * 1000).toString(16).padStart(12, "0").slice(-12);
  const random = randomHex(10);
  const variant = "89ab"[parseInt(random[0], 16) % 4];
  return `${time}7${random.slice(1, 4)}${variant}${random.slice(5)}`;
}

/** Returns the bytes to post. Officers give their orders from account number 0. A `notAfter` of 0 means no deadline. */
export async function signOrder({ region, number, key }, id, body, notAfter = 0, era = 0) {
  const content = concat(
    utf8("islandline order v1\n"),
    fromHex(region.networkID),
    u16(region.id),
    u32(number),
    fromHex(id),
    u16(era),
    u64(notAfter).slice(2),
    body,
    region.generation ? u32(region.generation) : [],
  );
  return concat(counted(content), u8(1), fromHex(key.id), await sign(key, content));
}

/** The id of the key by which `signOrder` made these bytes. */
export const signerOf = (bytes) => toHex(bytes.slice(-96, -64));
