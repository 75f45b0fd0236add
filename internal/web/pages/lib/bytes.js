import { t } from "/lib/words.js";

export const utf8 = (text) => new TextEncoder().encode(text);
export const toHex = (bytes) =>
  Array.from(new Uint8Array(bytes), (byte) => byte.toString(16).padStart(2, "0")).join("");
export const fromHex = (hex) => Uint8Array.from(hex.match(/../g), (pair) => parseInt(pair, 16));
export const fromBase64 = (text) => Uint8Array.from(atob(text), (c) => c.charCodeAt(0));
export const randomHex = (bytes) => toHex(crypto.getRandomValues(new Uint8Array(bytes)));
export const sha256 = async (text) => toHex(await crypto.subtle.digest("SHA-256", utf8(text)));
export const concat = (...parts) => Uint8Array.from(parts.flatMap((part) => [...part]));

function bigEndian(width) {
  return (number) => {
    if (!Number.isSafeInteger(number) || number < 0 || number >= 256 ** width)
      throw new Error(t("{number} is out of range.", { number }));
    return fromHex(number.toString(16).padStart(2 * width, "0"));
  };
}

export const [u8, u16, u32, u64] = [1, 2, 4, 8].map(bigEndian);

export const varint = (n) => (n < 128 ? [n] : [(n & 127) | 128, ...varint(n >>> 7)]);

export const counted = (bytes) => concat(varint(bytes.length), bytes);
