// @ts-check
// Officers' keys work only while they are in a page's memory, and are never written to the device.
// So a laptop that is stolen, with its browser closed or left idle, holds nothing that can sign.

/** An officer who has been called away from her desk is back within this, or has gone. */
export const mostIdleMs = 15 * 60_000;
/** A clock that is put right moves less than this. One that goes back further may be a thief's doing. */
const mostSlipMs = 60_000;

/** @type {Map<string, CryptoKey>} by their public halves */
export const unlocked = new Map();

// The steady clock stops while a laptop sleeps, and the wall clock can be set. So either one may end the time.
let used = { wall: Date.now(), steady: performance.now() };

function idleMs() {
  const wall = Date.now() - used.wall;
  return wall < -mostSlipMs ? Infinity : Math.max(wall, performance.now() - used.steady);
}

/** Forgets every key, and starts the page again, if it has been idle too long. Returns whether it had. */
export function lockIfIdle() {
  if (!unlocked.size || idleMs() < mostIdleMs) return false;
  unlocked.clear();
  location.reload();
  return true;
}

/** @param {number} agoMs */
const noteUse = (agoMs) => (used = { wall: Date.now() - agoMs, steady: performance.now() - agoMs });

/** The touch that wakes a laptop must not count as use, and must do nothing. @param {Event} event */
function onInput(event) {
  if (!lockIfIdle()) return noteUse(0);
  event.preventDefault();
  event.stopImmediatePropagation();
}

/**
 * Watches for idleness, and asks this browser's other tabs for the keys that they hold.
 * Keys come with their idle time, so tabs cannot keep each other unlocked.
 *
 * @param {() => void} onKeys is called when some have come
 */
export function watchUse(onKeys) {
  for (const kind of ["pointerdown", "keydown", "wheel", "click", "submit"]) addEventListener(kind, onInput, { capture: true });
  const tabs = new BroadcastChannel("officers");
  tabs.onmessage = ({ data }) => {
    if (lockIfIdle()) return;
    if (data === "wanted") return unlocked.size && tabs.postMessage({ keys: unlocked, idle: idleMs() });
    if (unlocked.size) return;
    for (const [id, secret] of data.keys) unlocked.set(id, secret);
    noteUse(data.idle);
    onKeys();
  };
  tabs.postMessage("wanted");
}
