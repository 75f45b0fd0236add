const longestSilence = 2500; // a healthy feed speaks once a second
const longestOpening = 8000;
// So many sales in one piece are a rush. If a rush stops dead, the node may have hung or lost its region, and a crowd would
// be kept waiting for the heartbeats to fail. To ask another node costs only a handshake.
const rush = 8;
const longestLull = 400; // longer than a change of leader

/**
 * Yields the events in each piece of a feed, as { name, data }: none, for a heartbeat. It ends when the feed does, or when
 * the signal aborts. EventSource would not carry a pass.
 *
 * A node that falls silent or breaks off is left for one chosen at random. By the region's hostname, all its tills would go
 * to the next address in the DNS, where its phones are going too.
 */
export async function* follow(region, path, { key, signal, backoff }) {
  const hangUp = new AbortController();
  signal.addEventListener("abort", () => hangUp.abort(), { signal: hangUp.signal });
  function giveUp() {
    if (!hangUp.signal.aborted) region.moveOn();
    hangUp.abort();
  }
  let watchdog = setTimeout(giveUp, longestOpening);
  let lull;
  try {
    const response = await region.open(path, { key, signal: hangUp.signal, backoff });
    const reader = response.body.pipeThrough(new TextDecoderStream()).getReader();
    let rest = "";
    // Until the first heartbeat the lines are old ones. They are held back, since a part of them could pass for all.
    let opened = false;
    for (;;) {
      const piece = await reader.read().catch(giveUp);
      if (!piece || piece.done || signal.aborted) return;
      clearTimeout(watchdog);
      watchdog = setTimeout(giveUp, longestSilence);
      rest += piece.value;
      if (!opened && !/^:\n\n/m.test(rest)) continue;
      const blocks = rest.split("\n\n");
      rest = blocks.pop();
      const events = blocks.filter((block) => !block.startsWith(":")).map(eventOf);
      const sales = events.filter(({ data }) => data.kind === "received").length;
      if (sales >= (lull ? 1 : rush) && opened) {
        clearTimeout(lull);
        lull = setTimeout(giveUp, longestLull);
      }
      opened = true;
      yield events;
    }
  } finally {
    clearTimeout(watchdog);
    clearTimeout(lull);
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
