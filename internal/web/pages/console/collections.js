// @ts-check

import { leaveIfSignedOut } from "/console/officers.js";
import { openTreasury } from "/console/spending.js";
import { collection } from "/lib/collect.js";
import { heading } from "/lib/parts.js";

/** @param {import("/console/sections.js").Console} app @param {unknown} _ @param {AbortSignal} signal */
export async function collect({ network, keys: { treasurer: key } }, _, signal) {
  const { address, region } = await openTreasury(network, key);
  async function mayOrder() {
    if (await leaveIfSignedOut(network, key)) throw new Error("This browser has signed out, and sends nothing more.");
  }
  return [heading("Rent, dues and fees"), await collection({ region, key, address, number: 0, mayOrder }, signal)];
}
