// @ts-check

import { count } from "/lib/words.js";

/** The console is in English only. */
export const plural = (/** @type {number} */ number, /** @type {string} */ noun) => `${count(number)} ${noun}${number === 1 ? "" : "s"}`;
