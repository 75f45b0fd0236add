// @ts-check

import { h, show } from "/lib/dom.js";
import { note } from "/lib/parts.js";
import { inconclusive } from "/lib/problem.js";
import { poll } from "/lib/wait.js";
import { t, typedCode } from "/lib/words.js";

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
    const text = typedCode(input.value).trim();
    if (text === judged) return;
    judged = typed.address = undefined;
    const isUnfinished = !text || (document.activeElement === input && !/-.*-.{4}/.test(text));
    if (isUnfinished) return show(typed.status, h("p.aside", t("Type the whole address, such as {address}.", { address: input.placeholder })));
    try {
      typed.address = await lookUp(network, text);
      show(typed.status, h("p.aside", t("Waiting for {address} to add this device…", { address: typed.address })));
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
  if (number === 0) throw new Error(t("That is a treasury, which takes no devices. Your address is under your balance."));
  if (region === network.here) return address;
  throw new Error(t("That account is on {island}. Set this device up at {link}.", { island: region.title, link: region.doors[0] + location.pathname }));
}
