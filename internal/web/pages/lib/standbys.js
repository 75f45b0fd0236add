// @ts-check
// A till takes seconds to notice that its node has hung, and a buyer should not wait for that. So it keeps standby feeds
// at other nodes, and shows a sale from whichever feed brings it first.

import { shuffled } from "/lib/doors.js";
import { longestSilence } from "/lib/feed.js";
import { sleep } from "/lib/wait.js";

// With the main feed these are at three nodes, of which no more than two can be down while the region takes payments.
const standbys = 2;
// Nobody is waiting for a feed that others stand in for, so those that a node loses together come back over many seconds.
const longestPause = 10000;
const gentlePause = () => longestPause * (0.1 + 0.9 * Math.random());
const lookEvery = 100;

/**
 * Returns when a till that has lost its main feed should open another: after a pause, or as soon as no standby is keeping it live.
 *
 * @param {Map<string, number>} heard when each open standby last spoke
 */
export async function relyOnStandbys(heard) {
  const until = performance.now() + gentlePause();
  while (performance.now() < Math.min(until, Math.max(...heard.values()) + longestSilence)) await sleep(lookEvery);
}

/**
 * Keeps standbys open until the signal aborts.
 *
 * @param {{ nodes: { id: number }[], doors: string[] }} region
 * @param {AbortSignal} signal
 * @param {() => number | undefined} mainNode gives the node of the main feed, while that is open
 * @param {(door: string, isWanted: () => boolean) => Promise<void>} read follows one standby
 */
export function keepStandbys(region, signal, mainNode, read) {
  const [front, ...doors] = region.doors;
  const all = region.nodes.map(({ id }, i) => ({ id, door: doors[i] }));
  // Feeds to one origin, as in the demo, would use up the six connections that a browser allows it.
  /** @type {typeof all} */
  const free = shuffled(all.filter(({ door }) => new URL(door).origin !== new URL(front).origin));
  async function tryNext() {
    const place = free.findIndex(({ id }) => id !== mainNode());
    if (place < 0) return;
    const [node] = free.splice(place, 1);
    try {
      await read(node.door, () => node.id !== mainNode());
    } finally {
      free.push(node);
    }
  }
  async function keepOne() {
    while (!signal.aborted) {
      if (mainNode() !== undefined) await tryNext().catch(console.debug);
      await sleep(gentlePause());
    }
  }
  for (let i = 0; i < standbys; i++) keepOne();
}
