// @ts-check
// Where a closing cut the history. A restore or a rollback gives the numbers of forgotten lines to later ones, and wrong clocks
// can give those any date. So the cut is found by what the lines are: a closing keeps a short digest of each.

import { sha256 } from "/lib/bytes.js";
import { identityOf } from "/lib/lines.js";
import { lastLine, readLines } from "/lib/period.js";

/** @typedef {import("/lib/period.js").Line} Line */
/** @typedef {import("/till/closing.js").Closing} Closing */

const mostLag = 10 * 1000;

/** @param {Line} line */
export const digestOf = async (line) => parseInt((await sha256(identityOf(line))).slice(0, 12), 16);

/**
 * Returns the seq of the newest line that this closing or an earlier one counted, and that the region still has.
 *
 * @param {any} account
 * @param {Closing} closing
 * @param {string | undefined} history the present one
 */
export async function cutOf(account, { bounds, time, totals, digests = [] }, history) {
  const { before } = bounds;
  const first = before - digests.length;
  const wasCounted = async (/** @type {Line} */ line) => digests[line.seq - first] === (await digestOf(line));
  const newest = await lastLine(account, { before, history });
  if (newest && (await wasCounted(newest))) return newest.seq;
  // An earlier release's closing has no digests, and took its time from a node whose clock may lag behind the leader's.
  if (!digests.length && newest?.seq === before - 1 && newest.balance === totals?.closing && newest.time < time + mostLag) return newest.seq;
  const { lines } = await readLines(account, { after: first - 1, before, history });
  for (const line of lines.reverse()) if (await wasCounted(line)) return line.seq;
  // Of lines that have no digest, only the dates can tell.
  return (await lastLine(account, { before: first, until: Math.ceil(time), history }))?.seq ?? 0;
}

/** The digests that a closing has of the lines up to a cut. @param {Closing} closing @param {number} cut */
export const digestsUpTo = ({ bounds, digests = [] }, cut) => digests.filter((_, i) => bounds.before - digests.length + i <= cut);
