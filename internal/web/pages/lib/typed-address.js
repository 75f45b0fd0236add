// @ts-check

import { h, show } from "/lib/dom.js";
import { note } from "/lib/parts.js";
import { inconclusive } from "/lib/problem.js";
import { poll } from "/lib/wait.js";

/**
 * Has the region check the address of one of its own accounts as it is typed. `address` is how the region spells it, once
 * it is good, and `status` says what the device is waiting for.
 *
 * @param {any} network
 * @param {HTMLInputElement} input
 * @param {AbortSignal} signal
 */
export function checkedAddress(network, input, signal) {
  /** @type {{ address?: string, status: Element }} */
  const typed = { status: h("div.stack") };
  /** @type {string | undefined} */
  let judged;
  async function look() {
    const text = input.value.trim();
    if (text === judged) return;
    judged = typed.address = undefined;
    const isUnfinished = !text || (document.activeElement === input && !/-.*-.{4}/.test(text));
    if (isUnfinished) return show(typed.status, h("p.aside", `Type the whole address, such as ${input.placeholder}.`));
    try {
      typed.address = await lookUp(network, text);
      show(typed.status, h("p.aside", `Waiting for ${typed.address} to add this device…`));
    } catch (problem) {
      show(typed.status, note("bad", /** @type {Error} */ (problem).message));
      if (inconclusive(problem)) return;
    }
    judged = text;
  }
  poll(signal, 250, look);
  return typed;
}

/**
 * @param {any} network
 * @param {string} text
 * @returns {Promise<string>}
 */
async function lookUp(network, text) {
  const { region, number } = await network.find(text);
  const { address } = await network.here.ask(`/v1/payees/${encodeURIComponent(text)}`);
  if (number === 0) throw new Error("That is a treasury, which takes no devices. Your address is under your balance.");
  if (region === network.here) return address;
  throw new Error(`That account is on ${region.title}. Set this device up at ${region.doors[0]}${location.pathname}.`);
}
