// @ts-check
// Works out the public half of an Ed25519 key from its seed. Firefox 140 can sign with an imported seed, but cannot
// export its public half. X25519 multiplies by the same scalar on the same curve, so the browser does the part that is
// secret, and only a public change of coordinates is left for this file.

import { concat, fromHex, toHex } from "/lib/bytes.js";
import { t } from "/lib/words.js";

const prime = 2n ** 255n - 19n;
const x25519Prefix = fromHex("302e020100300506032b656e04220420"); // PKCS #8

/** @param {ArrayBuffer} bytes */
const fromLittleEndian = (bytes) => BigInt(`0x${toHex(new Uint8Array(bytes).reverse())}`);
/** @param {bigint} number */
const toLittleEndian = (number) => fromHex(number.toString(16).padStart(64, "0")).reverse();

/**
 * @param {Uint8Array<ArrayBuffer>} seed
 * @param {CryptoKey} secret the same seed, imported for signing
 * @returns {Promise<Uint8Array>}
 */
export async function publicHalf(seed, secret) {
  const u = await montgomeryU(seed);
  const y = ((u + prime - 1n) * inverse(u + 1n)) % prime; // RFC 7748, section 4.1
  // The top bit is the sign of x, which u does not give. Only the right one verifies a signature.
  const message = new Uint8Array(1);
  const signature = await crypto.subtle.sign("Ed25519", secret, message);
  for (const candidate of [y, y + 2n ** 255n].map(toLittleEndian)) {
    const key = await crypto.subtle.importKey("raw", candidate, "Ed25519", false, ["verify"]);
    if (await crypto.subtle.verify("Ed25519", key, signature, message)) return candidate;
  }
  throw new Error(t("This browser does not sign rightly with that key. Update it."));
}

/** @param {Uint8Array<ArrayBuffer>} seed */
async function montgomeryU(seed) {
  const scalar = new Uint8Array(await crypto.subtle.digest("SHA-512", seed), 0, 32);
  scalar[0] &= 248;
  scalar[31] = (scalar[31] & 127) | 64;
  const secret = await crypto.subtle.importKey("pkcs8", concat(x25519Prefix, scalar), "X25519", false, ["deriveBits"]);
  const base = await crypto.subtle.importKey("raw", toLittleEndian(9n), "X25519", true, []);
  return fromLittleEndian(await crypto.subtle.deriveBits({ name: "X25519", public: base }, secret, 256));
}

/** By Fermat's little theorem. @param {bigint} number */
function inverse(number) {
  let result = 1n;
  for (let exponent = prime - 2n; exponent > 0n; exponent >>= 1n) {
    if (exponent & 1n) result = (result * number) % prime;
    number = (number * number) % prime;
  }
  return result;
}
