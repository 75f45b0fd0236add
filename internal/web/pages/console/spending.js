// @ts-check
// Gives a treasury's orders, alone or with a second officer. The console keeps no outbox: each order
// is one that the ledger carries out only once, however often it is made, and it lapses in minutes.

import { leaveIfSignedOut } from "/console/officers.js";
import { concat, counted, fromHex } from "/lib/bytes.js";
import { sign } from "/lib/keys.js";
import * as orders from "/lib/orders.js";
import { declined } from "/lib/problem.js";

/** @typedef {{ id: string, secret: CryptoKey }} Key */
/** @typedef {{ id: string, draftID: string, body: Uint8Array }} Part An order to be signed, and the id that it has if it is proposed. */

const orderLife = 10 * 60 * 1000;
// These two are package order's.
const proposalLife = 7 * 24 * 60 * 60 * 1000;
const signerBytes = 32 + 64;
const atOnce = 8;

/** The treasury, as the helpers for an account's history take it. @param {any} network @param {Key} key */
export async function openTreasury({ here }, key) {
  const { addresses } = await here.ask("/v1/accounts", { key });
  const address = addresses.find((/** @type {string} */ address) => address.startsWith(`${here.name}-0-`));
  if (!address) throw new Error(`This key is no longer a treasurer's on ${here.title}.`);
  return { address, key, region: here, ask: (/** @type {string} */ path) => here.ask(`/v1/accounts/${address}${path}`, { key }) };
}

/** @param {Uint8Array} body @returns {Part} */
export function newPart(body, id = orders.newID()) {
  return { id, draftID: `647261667400${body[0].toString(16).padStart(2, "0")}${id.slice(14)}`, body };
}

/** Signs for the generation that was read, so that nothing which rests on a forgotten history is carried out. */
export class Signer {
  /** @param {any} network @param {Key} key @param {number | undefined} generation */
  constructor(network, key, generation) {
    this.network = network;
    this.key = key;
    this.generation = generation;
  }

  /** @param {string} id @param {Uint8Array} body */
  async sign(id, body, life = orderLife) {
    const { here } = this.network;
    const now = Math.floor(await here.time());
    const region = { networkID: here.networkID, id: here.id, generation: this.generation };
    return orders.signOrder({ region, number: 0, key: this.key }, id, body, now + life, here.clock.era);
  }

  /** Makes a proposal of each part, so that each is approved or declined whole. @param {Part[]} parts @param {string} title */
  async proposals(parts, title) {
    const short = [...title.replace(/\p{Cc}/gu, " ")].slice(0, 30).join("");
    const titleOf = (/** @type {number} */ i) => (parts.length > 1 ? `${short} (${i + 1} of ${parts.length})` : short);
    const drafts = await Promise.all(parts.map(({ draftID, body }) => this.sign(draftID, body, proposalLife)));
    return drafts.map((draft, i) => newPart(concat([13], orders.text(titleOf(i)), counted(draft))));
  }
}

/** Adds a second signature to an order that has one. @param {Uint8Array} order @param {Key} key */
export async function countersign(order, key) {
  const head = order.subarray(0, -signerBytes - 1);
  const content = head.subarray(head.findIndex((byte) => byte < 128) + 1);
  return concat(head, [2], order.subarray(-signerBytes), fromHex(key.id), await sign(key, content));
}

/**
 * Sends an order for each item, a few at a time, and returns the problems. It stops at the first that leaves doubt.
 *
 * @template Item
 * @param {any} network
 * @param {Key} key
 * @param {Item[]} items
 * @param {(item: Item) => Promise<Uint8Array> | Uint8Array} bytesOf
 */
export async function sendAll(network, key, items, bytesOf) {
  if (await leaveIfSignedOut(network, key)) throw new Error("This browser has signed out, and sends nothing more.");
  /** @type {any[]} */
  const problems = [];
  let [next, inDoubt] = [0, false];
  async function work() {
    while (next < items.length && !inDoubt) {
      try {
        await network.here.ask("/v1/orders", { body: await bytesOf(items[next++]), patient: true });
      } catch (problem) {
        problems.push(problem);
        inDoubt ||= !declined(problem);
      }
    }
  }
  await Promise.all(Array.from({ length: atOnce }, work));
  return problems;
}
