// A key is { id, secret }: its public half in hexadecimal, and a CryptoKey that signs but that no script can read.

import { concat, fromHex, toHex } from "/lib/bytes.js";
import { publicHalf } from "/lib/public-key.js";
import { isolate } from "/lib/words.js";

export async function newKey() {
  const { publicKey, privateKey } = await crypto.subtle.generateKey("Ed25519", false, ["sign", "verify"]);
  return { id: toHex(await crypto.subtle.exportKey("raw", publicKey)), secret: privateKey };
}

const pkcs8Prefix = fromHex("302e020100300506032b657004220420");

/** The key of an invitation, or of an officer's key file. */
export async function keyFromSeed(seed) {
  const bytes = fromHex(seed);
  const secret = await crypto.subtle.importKey("pkcs8", concat(pkcs8Prefix, bytes), "Ed25519", false, ["sign"]);
  return { id: toHex(await publicHalf(bytes, secret)), secret };
}

export const sign = async (key, message) => new Uint8Array(await crypto.subtle.sign("Ed25519", key.secret, message));

export const isKey = (text) => /^[0-9a-f]{64}$/.test(text);

/** Enough of a key for a person to compare on two screens. */
export const fingerprint = (id) => isolate(id.slice(0, 16).match(/..../g).join(" "));
