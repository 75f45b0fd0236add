// A key is { id, secret }: its public half in hexadecimal, and a CryptoKey that signs but that no script can read.
// A browser that lacks Ed25519 signs through a library instead, and there the secret is the seed's bytes.

import { concat, fromHex, randomHex, toHex } from "/lib/bytes.js";

const library = () => import("/third_party/ed25519.js");
const isNative = () => crypto.subtle.generateKey("Ed25519", false, ["sign"]).then(Boolean, () => false);

export async function newKey() {
  if (!(await isNative())) return keyFromSeed(randomHex(32));
  const { publicKey, privateKey } = await crypto.subtle.generateKey("Ed25519", false, ["sign", "verify"]);
  return { id: toHex(await crypto.subtle.exportKey("raw", publicKey)), secret: privateKey };
}

const pkcs8Prefix = fromHex("302e020100300506032b657004220420");

/** The key of an invitation, or of an officer's key file. */
export async function keyFromSeed(seed) {
  const bytes = fromHex(seed);
  if (!(await isNative())) return { id: toHex(await (await library()).getPublicKeyAsync(bytes)), secret: bytes };
  const load = (readable) =>
    crypto.subtle.importKey("pkcs8", concat(pkcs8Prefix, bytes), "Ed25519", readable, ["sign"]);
  const { x } = await crypto.subtle.exportKey("jwk", await load(true));
  const publicHalf = Uint8Array.from(atob(x.replaceAll("-", "+").replaceAll("_", "/")), (c) => c.charCodeAt(0));
  return { id: toHex(publicHalf), secret: await load(false) };
}

export async function sign({ secret }, message) {
  if (secret instanceof Uint8Array) return (await library()).signAsync(message, secret);
  return new Uint8Array(await crypto.subtle.sign("Ed25519", secret, message));
}

export const isKey = (text) => /^[0-9a-f]{64}$/.test(text);

/** Enough of a key for a person to compare on two screens. */
export const fingerprint = (id) => id.slice(0, 16).match(/..../g).join(" ");
