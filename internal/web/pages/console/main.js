import { demoPanel } from "/console/demo.js";
import { chart } from "/console/map.js";
import { invitations, leaveIfSignedOut, officerKeys, signIn, signOut, whoIsSignedIn } from "/console/officers.js";
import { alarms, audit, flood, nodes, peers, stuck, summary } from "/console/panels.js";
import { plot } from "/console/plot.js";
import { regions } from "/console/regions.js";
import { sectionLinks, sectionScreens } from "/console/sections.js";
import { watchUse } from "/console/unlocked.js";
import { Watch } from "/console/watch.js";
import { h, live, show } from "/lib/dom.js";
import { route } from "/lib/router.js";
import { start } from "/lib/start.js";
import { poll } from "/lib/wait.js";
import { count } from "/lib/words.js";

function overview({ network, keys }, _, signal) {
  const title = [h("div.titlebar", h("h1", `${network.here.title} console`), keys.all.some((key) => !key.isSample) && signOut(network)), sectionLinks({ network, keys }, signal)];
  const inviting = h("section.card.stack", h("h2", "Invite a member"), invitations(network, keys.registrar));
  if (!keys.overseer)
    return [title, inviting, h("a", { href: "#sign-in" }, "Add an operator's or a treasurer's key to see the region")];

  const watch = new Watch(network, keys.overseer, signal);
  const drawn = (element, draw) => live(element, watch, signal, () => watch.status && draw(watch));
  const panel = (name, draw) => h("section.card.stack", h("h2", name), drawn(h("div.stack"), draw));
  const scrolling = (label, draw) => drawn(h("div.scroll", { tabindex: 0, role: "group", "aria-label": label }), draw);
  const map = scrolling("Map", chart);
  new ResizeObserver(() => (map.scrollLeft = (map.scrollWidth - map.clientWidth) / 2)).observe(map);
  return [
    title,
    network.demo && demoPanel(network),
    live(h("div.stack", { role: "status" }), watch, signal, () => alarms(watch)),
    drawn(h("dl.tiles"), summary),
    h(
      "div.board",
      h("section.card.chart", h("h2", "The islands"), map, legend(), h("a", { href: "#regions" }, "Every region's health")),
      h(
        "div.stack",
        panel("This region's nodes", nodes),
        panel("Payments a second", ({ samples, current }) =>
          plot(
            samples.map((sample) => sample.rate),
            (rate) => (rate < 10 ? rate.toFixed(1) : count(rate)),
            current,
          ),
        ),
        panel("Payment p99", ({ samples, current }) =>
          plot(
            samples.map((sample) => sample.p99),
            (p99) => `${count(p99)} ms`,
            current,
          ),
        ),
      ),
    ),
    h("div.thirds", panel("Imports", flood), panel("Stuck exports", stuck), panel("Supply audit", audit)),
    h("div.board", h("section.card.stack", h("h2", "Links"), scrolling("Table of links", peers)), inviting),
  ];
}

function legend() {
  const entries = { linked: "Linked", apart: "No link", halted: "Halted", laden: "Value in flight, to and from" };
  return h(
    "ul.legend",
    Object.entries(entries).map(([name, text]) => h(`li.${name}`, text)),
  );
}

const isLocked = ({ locked, all }) => locked.length > 0 && all.every((key) => key.isSample);
const front = (app, ...rest) => (app.keys.overseer || app.keys.registrar ? overview : signIn)(app, ...rest);

/** A locked console asks for the passphrase on whichever screen it was, and then goes on there. */
const unlessLocked = ([name, screen]) => [name, (app, ...rest) => (isLocked(app.keys) ? signIn : screen)(app, ...rest)];

start(async (network) => {
  const who = h("div");
  document.querySelector("main").before(who);
  const app = { network };
  async function readKeys() {
    app.keys = await officerKeys(network);
    show(who, whoIsSignedIn(network, app.keys));
  }
  // A reload would lose the keys. One step at a time, so that an officer who signs in is not taken for another who signs out.
  let steps = Promise.resolve();
  const inTurn = (step) => (steps = steps.catch(console.debug).then(step));
  app.changeKeys = (change) =>
    inTurn(async () => {
      await change?.();
      await readKeys();
      if (location.hash === "#sign-in" && change) history.replaceState(null, "", "#");
      if (location.hash !== "#sign-in") dispatchEvent(new Event("hashchange"));
    });
  await readKeys();
  poll(undefined, 500, () => inTurn(() => leaveIfSignedOut(network, ...app.keys.all)));
  const screens = { ...sectionScreens, "": front, "sign-in": signIn, regions };
  const opened = route(app, Object.fromEntries(Object.entries(screens).map(unlessLocked)));
  watchUse(() => app.changeKeys());
  return opened;
});
