// Plays the cases of internal/lab/drill/phone/testdata/failover.json on a clock of its own, and lists those that differ.
// That package's failover_test.go explains the fields.
window.playFailovers = async (cases) => {
  const { Region } = await import("/lib/region.js");
  const real = { setTimeout, clearTimeout, fetch };
  let now = 0;
  let timers = [];
  const settle = () => new Promise((resolve) => real.setTimeout.call(window, resolve));

  async function run(promise) {
    let ending;
    promise.then(() => (ending = { fails: false }), () => (ending = { fails: true }));
    for (await settle(); !ending; await settle()) {
      const next = timers.sort((a, b) => a.at - b.at).shift();
      now = next.at;
      next.then();
    }
    return ending;
  }

  function meet(fate, takes, level, absent, signal) {
    const reply = (status, body) => ({ status, ok: status === 200, headers: new Headers({ "Region-Node": "1", "Region-Max-Level": level, ...(absent && { "Region-Absent": absent }) }), json: async () => body });
    return new Promise((resolve, reject) => {
      signal.addEventListener("abort", reject);
      if (fate === "r") setTimeout(() => reject(new TypeError()), takes);
      const busy = reply(429, { answer: "busy", code: "busy", detail: "busy" });
      if (fate === "b") resolve(busy);
      if (fate === "B") setTimeout(() => resolve(busy), takes);
      if (fate === "u") resolve(reply(503, { answer: "busy", code: "unavailable", detail: "behind" }));
      if (fate === "a") setTimeout(() => resolve(reply(200, {})), takes);
    });
  }

  async function play({ name, bare, wait = 0, level = 4, requests }) {
    localStorage["doors/skerry"] = JSON.stringify({ waits: Array(5).fill(wait), labels: !bare, lastTrial: level >= 4 ? now : undefined });
    const nodes = [1, 2, 3, 4, 5].map((id) => ({ id }));
    const region = new Region("network", { begun: () => 0, isNews: () => false });
    region.describe({ id: 1, name: "skerry", nodes }, ["https://skerry", ...nodes.map(({ id }) => `https://node${id}.skerry`)]);
    const make = {
      scan: () => region.ask("/v1/payees/skerry-1-aaaa", { patient: true }),
      read: () => region.ask("/v1/accounts/skerry-1-aaaa"),
      order: () => region.attempt("/v1/orders", { body: "order" }),
      feed: () => region.open("/v1/accounts/skerry-1-aaaa/live", {}),
    };
    const faults = [];
    for (const { kind, after = 0, takes = 0, fates, absent, copies, fails = false } of requests) {
      timers = [];
      const began = (now += after);
      const sent = [];
      window.fetch = (url, { signal }) => {
        const fate = fates[Math.min(sent.length, fates.length - 1)];
        sent.push(`${Math.floor(now - began)} ${new URL(url).hostname.replace(".skerry", "")}`);
        return meet(fate, takes, level, absent, signal);
      };
      const ending = await run(make[kind]());
      if (sent.join(", ") !== copies || ending.fails !== fails) faults.push(`${name}: a ${kind} (fails: ${ending.fails}) sent ${sent.join(", ")}`);
    }
    return faults;
  }

  Math.random = () => 0.5;
  Date.now = performance.now = () => now;
  window.setTimeout = (then, delay) => timers[timers.push({ then, at: now + delay }) - 1];
  window.clearTimeout = (timer) => (timers = timers.filter((other) => other !== timer));
  try {
    const faults = [];
    for (const one of cases) faults.push(...(await play(one)));
    return faults;
  } finally {
    Object.assign(window, real);
  }
};
