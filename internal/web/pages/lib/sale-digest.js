// @ts-check

import { sha256 } from "/lib/bytes.js";

/** @typedef {{ region: { id: number }, number: number }} Payee */

/**
 * Names a sale, however its link spells the address and the amount.
 *
 * @param {Payee} payee @param {number} amount @param {string | undefined} memo @param {string} reference
 * @returns {Promise<string>}
 */
export const saleDigest = ({ region, number }, amount, memo, reference) =>
  sha256(JSON.stringify(["islandline sale", region.id, number, amount, memo ?? "", reference]));

/**
 * Names the sale of an order that the first release saved, which has only the facts of its screen. Later ones name their payee.
 *
 * @param {{ locate(address: string): Payee }} network
 * @param {{ amount: number, payee?: string, facts?: string[][] }} about
 */
export function saleOfFirstRelease(network, { amount, payee, facts }) {
  const { Address: address, Memo: memo } = Object.fromEntries(facts?.filter(Boolean) ?? []);
  const reference = /#([0-9a-f]{8})$/.exec(memo ?? "")?.[1];
  return !payee && address && reference ? saleDigest(network.locate(address), amount, memo, reference) : undefined;
}
