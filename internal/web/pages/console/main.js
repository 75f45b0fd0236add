import { demoPanel } from "/console/demo.js";
import { chart } from "/console/map.js";
import { invitations, leaveIfSignedOut, officerKeys, signIn, signOut, whoIsSignedIn } from "/console/officers.js";
import { alarms, audit, flood, nodes, peers, stuck, summary } from "/console/panels.js";
import { plot } from "/console/plot.js";
import { regions } from "/console/regions.js";
import { sectionLinks, sectionScreens } from "/console/sections.js";
import { Watch } from "/console/watch.js";
import { h, live } from "/lib/dom.js";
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

start(async (network) => {
  const keys = await officerKeys(network);
  document.querySelector("main").before(whoIsSignedIn(network, keys) || "");
  poll(undefined, 500, () => leaveIfSignedOut(network, ...keys.all));
  return route({ network, keys }, { ...sectionScreens, "": keys.overseer || keys.registrar ? overview : signIn, "sign-in": signIn, regions });
});
