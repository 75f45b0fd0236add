import { servedBy } from "/lib/region.js";

export const longestSilence = 3500; // a healthy feed speaks once in two seconds
const longestStandbySilence = 25000; // and a standby once in ten
const longestOpening = 8000;

/**
 * Yields the events in each piece of a feed, as { name, data }: none, for a heartbeat. It ends when the feed does, or when
 * the signal aborts. EventSource would not carry a pass. `onOpen` is told which node answered. Only a standby has a `door`.
 *
 * A node that falls silent or breaks off is left for another, and `onBreak` is told.
 */
export async function* follow(region, path, { key, signal, backoff, door, onOpen, onBreak }) {
  const hangUp = new AbortController();
  signal.addEventListener("abort", () => hangUp.abort(), { signal: hangUp.signal });
  let leaveDoor;
  function giveUp() {
    if (!hangUp.signal.aborted && !door && leaveDoor) {
      leaveDoor();
      onBreak?.();
    }
    hangUp.abort();
  }
  let watchdog = setTimeout(giveUp, longestOpening);
  try {
    const response = await region.open(path, { key, signal: hangUp.signal, backoff, door, onOpen: (leave) => (leaveDoor = leave) });
    onOpen?.(servedBy(response).node);
    const reader = response.body.pipeThrough(new TextDecoderStream()).getReader();
    let rest = "";
    // Until the first heartbeat the lines are old ones. They are held back, since a part of them could pass for all.
    let opened = false;
    for (;;) {
      const piece = await reader.read().catch(giveUp);
      if (!piece || piece.done || signal.aborted) return;
      clearTimeout(watchdog);
      watchdog = setTimeout(giveUp, door ? longestStandbySilence : longestSilence);
      rest += piece.value;
      if (!opened && !/^:\n\n/m.test(rest)) continue;
      const blocks = rest.split("\n\n");
      rest = blocks.pop();
      opened = true;
      yield blocks.filter((block) => !block.startsWith(":")).map(eventOf);
    }
  } finally {
    clearTimeout(watchdog);
    hangUp.abort();
  }
}

function eventOf(block) {
  const field = (name) => block.split("\n").find((row) => row.startsWith(name))?.slice(name.length);
  return { name: field("event: ") ?? "line", data: JSON.parse(field("data: ")) };
}

/**
 * Calls start whenever the page comes into view, with a signal that aborts when it is hidden or the given one aborts. A
 * browser has only six connections to a host, and a feed takes one.
 */
export function whileVisible(signal, start) {
  let shown;
  function update() {
    const wanted = !document.hidden && !signal.aborted;
    if (wanted === Boolean(shown)) return;
    shown?.abort();
    shown = wanted ? new AbortController() : undefined;
    if (shown) start(shown.signal);
  }
  document.addEventListener("visibilitychange", update, { signal });
  signal.addEventListener("abort", update);
  update();
}
