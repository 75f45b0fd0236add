// @ts-check
// In a split a traveller can reach her purse and not her home, and that is just where a stolen phone must be stopped.

import { sleep } from "/lib/wait.js";

// Home knows every device, so it is preferred if it answers about as soon as a member would notice.
const homeFirst = 1000;

/**
 * Returns the home account if it answers, or else a purse that does, freshly read. It throws home's problem if none does.
 *
 * @param {any} wallet
 * @param {string} [key] one that the purse must list
 */
export async function withinReach(wallet, key) {
  const { home } = wallet;
  const atHome = home.refresh().then(() => home);
  const due = Promise.race([atHome.catch(() => {}), sleep(homeFirst)]);
  /** @param {any} region */
  async function inPurse(region) {
    if ((await due) || home.removed) throw new Error("home has answered");
    const purse = await wallet.purse(region);
    await purse.refresh();
    if (key && !lists(purse, key)) throw new Error("the purse has no such key");
    return purse;
  }
  return Promise.any([atHome, ...wallet.purseRegions.map(inPurse)]).catch(({ errors }) => Promise.reject(errors[0]));
}

/**
 * Whether an account had a key when it was last read.
 *
 * @param {{ summary?: { keys: { key: string }[] } }} account
 * @param {string} key
 */
export const lists = ({ summary }, key) => Boolean(summary?.keys.some((held) => held.key === key));
