// @ts-check
// A letter's secret, and the claim that is made with it, as internal/sheet/roll/secrets.go has them.

import { concat, fromHex, toHex, u16, u32, utf8 } from "/lib/bytes.js";
import { keyFromSeed, sign } from "/lib/keys.js";
import { t } from "/lib/words.js";

/** @typedef {{ region: { id: number, networkID: string }, number: number }} Account */
/** @typedef {{ id: string, secret: CryptoKey }} Key */

const alphabet = "0123456789abcdefghjkmnpqrstvwxyz";
const [secretChars, checkSize] = [18, 2];

const hash = async (/** @type {BufferSource} */ bytes) => new Uint8Array(await crypto.subtle.digest("SHA-256", bytes));
const spell = (/** @type {Uint8Array} */ bytes, /** @type {number} */ length) => Array.from(bytes.subarray(0, length), (byte) => alphabet[byte % 32]).join("");

/** @param {Account} account @param {string} text */
async function keyOf({ region, number }, text) {
  const seed = await hash(utf8(`islandline letter v1\n${region.id} ${number} ${text}`));
  return { key: await keyFromSeed(toHex(seed)), check: spell(await hash(seed), checkSize) };
}

/** Returns a function that works out an officer's letters. @param {Key} officer @param {Account["region"]} region */
export async function newPress(officer, region) {
  const seed = await sign(officer, concat(utf8("islandline letters v1\n"), fromHex(region.networkID), u16(region.id)));
  return async (/** @type {number} */ number, /** @type {number} */ generation, /** @type {number} */ serial) => {
    const text = spell(await hash(concat(seed, u32(number), u32(generation), u32(serial))), secretChars);
    const { key, check } = await keyOf({ region, number }, text);
    return { key: key.id, secret: (text + check).replace(/(....)(?!$)/g, "$1-") };
  };
}

/** Returns the proof that a letter's holder wants its account given to a key. @param {Account} account @param {string} typed @param {string} wanted */
export async function prove(account, typed, wanted) {
  const text = typed.toLowerCase().replace(/[\s\p{Pd}\p{Cf}]/gu, "").replace(/o/g, "0").replace(/[il]/g, "1");
  if (text.length !== secretChars + checkSize) throw new Error(t("The secret is {number} letters and digits.", { number: secretChars + checkSize }));
  const { key, check } = await keyOf(account, text.slice(0, secretChars));
  if (check !== text.slice(secretChars)) throw new Error(t("The secret does not go with that account, so one of them is mistyped."));
  const { region, number } = account;
  return toHex(await sign(key, concat(utf8("islandline claim v1\n"), fromHex(region.networkID), u16(region.id), u32(number), fromHex(wanted))));
}

/** @typedef {{ address: string, key: string, proof: string }} Claim */

export const formatClaim = (/** @type {Claim} */ { address, key, proof }) => `claim:${address}:${key}:${proof}`;

/** @param {string} code @returns {Claim} */
export function parseClaim(code) {
  const [, address, key, proof] = /^claim:([^:]+):([0-9a-f]{64}):([0-9a-f]{128})$/.exec(code.replace(/[\s\p{Cf}]/gu, "").toLowerCase()) ?? [];
  if (!address) throw new Error(t("That is not the code of a phone that claims an account."));
  return { address, key, proof };
}
