// A restore brings back every key that was removed since the backup. A removed key never returns in any other way, and
// removing one takes no money, so the device that was told to remove it does so again without asking.

import { sha256 } from "/lib/bytes.js";
import { revokeKey, signerOf } from "/lib/orders.js";
import { poll } from "/lib/wait.js";
import { inEnglish } from "/lib/words.js";

const lookEvery = 2000;

/** For as long as the page is open. It asks the region nothing unless that has been restored or restarted. */
export function keepRemoved(wallet) {
  const { home } = wallet;
  const { signal } = new AbortController();
  let checked; // the generation in which this page has done what was due
  const allDecided = () => removals(wallet).every(({ state }) => state !== "unknown");
  poll(signal, lookEvery, async () => {
    // The fence lets a removal through once the generation has risen, which only an answer can tell this device.
    if (home.summary?.fenced && removals(wallet).length) await home.refresh();
    const { generation } = home.region;
    if (generation === checked) return;
    // An undecided removal is passed over, and may turn out to be forgotten while the others are seen to.
    const wereDecided = allDecided();
    await removeAgain(wallet, generation, signal);
    if (wereDecided && allDecided()) checked = generation;
  });
}

// What an earlier key of this device ordered may have been a thief's doing, and gets no signature from the present one.
export function removalsAnywhere({ outbox, key }) {
  const isOwn = ({ about, bytes }) => about.removes && signerOf(bytes) === key.id;
  return outbox.entries.filter((entry) => isOwn(entry) && !["refused", "declined"].includes(entry.state));
}

const removals = (wallet) => removalsAnywhere(wallet).filter(({ address }) => address === wallet.home.address);

async function removeAgain(wallet, generation = 0, signal) {
  const { home } = wallet;
  const isCurrent = (entry) => entry.state === "unknown" || (entry.generation ?? 0) >= generation;
  const due = new Map(removals(wallet).map(({ about }) => [about.removes, about]));
  for (const { about } of removals(wallet).filter(isCurrent)) due.delete(about.removes);
  if (!due.size) return;
  await home.refresh();
  for (const { key } of home.summary.keys.filter(({ key }) => due.has(key))) await giveAgain(wallet, due.get(key), generation, signal);
}

export const hasRemoved = (wallet, key) => removals(wallet).some(({ about }) => about.removes === key);

export async function giveAgain({ home, outbox, key }, about, generation, signal) {
  // Every tab derives the same id, so they give one order between them.
  const id = (await sha256(`remove again ${key.id} ${about.removes} ${generation}`)).slice(0, 32);
  const title = inEnglish("Removing a device that a restore brought back");
  await outbox.give(home, id, revokeKey(about.removes), { ...about, title }, signal);
}
