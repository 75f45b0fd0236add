// @ts-check
// A removal crosses between islands with the next cargo, and a traveller may get there first. So her device
// also removes the key from each of her other accounts, as soon as it reaches one that still has it.

import { sha256 } from "/lib/bytes.js";
import { revokeKey } from "/lib/orders.js";
import { poll } from "/lib/wait.js";
import { inEnglish } from "/lib/words.js";
import { lists } from "/wallet/reach.js";
import { removalsAnywhere } from "/wallet/removals.js";

const lookEvery = 2000;

/** For as long as the page is open. It asks an island nothing unless that last listed a removed key. @param {any} wallet */
export function spreadRemovals(wallet) {
  const asking = new Set();
  poll(undefined, lookEvery, async () => {
    if (!removalsAnywhere(wallet).length) return;
    // An island that is silent must not hold up the others.
    for (const region of [wallet.home.region, ...wallet.purseRegions].filter((region) => !asking.has(region))) {
      asking.add(region);
      void spreadTo(wallet, region).catch(console.debug).finally(() => asking.delete(region));
    }
  });
}

/**
 * @param {any} wallet
 * @param {any} region
 */
async function spreadTo(wallet, region) {
  const { home, outbox, key } = wallet;
  const account = region === home.region ? home : await wallet.knownPurse(region);
  if (!account || account.removed) return;
  /** @type {{ address: string, state: string, generation?: number, about: { removes: string, facts?: string[][] } }[]} */
  const given = removalsAnywhere(wallet);
  const { generation = 0 } = region;
  // A restore may have forgotten one of an earlier generation. At home, removals.js sees to that.
  const standing = given.filter(
    (entry) => entry.address === account.address && (account === home || entry.state === "unknown" || (entry.generation ?? 0) >= generation),
  );
  for (const { about } of given.filter(({ about }) => !standing.some((entry) => entry.about.removes === about.removes))) {
    // Every tab derives the same id, so they give one order between them.
    const id = (await sha256(`remove too ${key.id} ${about.removes} ${account.address} ${generation}`)).slice(0, 32);
    if (outbox.get(id) || (account.summary && !lists(account, about.removes))) continue;
    // A purse in doubt cannot be read, and its restore may have forgotten this very removal.
    const inDoubt = await account.refresh().then(
      () => false,
      (/** @type {{ code?: string }} */ problem) => problem.code === "in_doubt" || Promise.reject(problem),
    );
    if (!inDoubt && !lists(account, about.removes)) continue;
    const facts = [...(about.facts ?? []).filter(([label]) => label !== "Removed from"), [inEnglish("Removed from"), wallet.describe(region)]];
    await outbox.give(account, id, revokeKey(about.removes), { ...about, facts, spread: true }, new AbortController().signal);
  }
}
