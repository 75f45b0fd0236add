// @ts-check
// A device counts its sales' references from a random start. Drawn at random, two of 10,000 would be alike once in a hundred.

import { randomHex } from "/lib/bytes.js";

// The count keeps up with the clock, so that storage which is put back from a copy repeats no reference. No till keeps up this pace.
const step = 10_000;

/** @param {any} shelf @returns {Promise<string>} eight hexadecimal digits */
export async function nextReference(shelf) {
  const advance = ({ start = parseInt(randomHex(4), 16), count = 0 } = {}) => ({ start, count: Math.max(count + 1, Math.floor(Date.now() / step)) });
  const { start, count } = await shelf.update("references", advance).catch(() => advance()); // A full device still sells.
  return ((start + count) % 2 ** 32).toString(16).padStart(8, "0");
}
