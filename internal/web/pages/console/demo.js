// The weather, for the demo only: a real node has no /demo/.

import { h } from "/lib/dom.js";
import { keyFromSeed } from "/lib/keys.js";
import * as money from "/lib/money.js";
import * as orders from "/lib/orders.js";
import { poll, sleep } from "/lib/wait.js";
import { capital } from "/lib/words.js";

export function demoPanel(network) {
  const { here, demo } = network;
  const locals = demo.members.filter(({ region }) => region === here.name);
  const stranger = demo.members.find(({ region }) => region !== here.name);
  const said = h("p.said", { role: "status" }, "Take these in order, and watch the map.");
  function step(label, why, act) {
    async function onclick() {
      said.textContent = "One moment…";
      said.textContent = await act().then(capital, (error) => error.message);
    }
    return h("li", h("button.quiet", { onclick }, label), h("small", why));
  }
  async function payAcross() {
    await pay(network, locals[0], network.locate(stranger.address), 3000, "wool");
    return `The ${locals[0].name} paid the ${stranger.name} on ${capital(stranger.region)} ${money.format(3000)}, and had an answer at once.`;
  }
  const tab = (page, { name }) => h("a", { href: `/${page}?as=${name}`, target: "_blank" }, `the ${name}'s ${page}`);
  return h(
    "section.card.stack.demo",
    h(
      "div.titlebar",
      h("h2", "The whole idea in two minutes"),
      h("p.aside", "Or open ", tab("wallet", locals[0]), " and ", tab("till", locals[1]), "."),
    ),
    h(
      "ol.tour",
      step("Open the market", "Local payments begin.", async () => openMarket(network, locals.at(-1))),
      stranger && [
        step("Cut the link", "The market carries on.", () => control("cut", here)),
        step(`Pay ${capital(stranger.region)}`, "The money has to wait.", payAcross),
        step("Sail the boat", "A drive delivers it, once.", () => control("boat")),
      ],
      step("Kill the leader", "Another node takes over.", () => control("kill", here)),
      stranger && step("Restore the link", "The islands catch up.", () => control("restore", here)),
    ),
    said,
  );
}

async function control(name, region) {
  const response = await fetch(`/demo/${name}${region ? `?region=${region.name}` : ""}`, { method: "POST" });
  if (!response.ok) throw new Error(await response.text());
  return (await response.json()).said;
}

async function pay(network, member, to, amount, memo) {
  const from = { ...network.locate(member.address), key: await keyFromSeed(member.secret) };
  return from.region.ask("/v1/orders", {
    body: await orders.signOrder(from, orders.newID(), orders.pay(to, amount, memo)),
  });
}

let market;

function openMarket(network, member) {
  market?.abort();
  const { signal } = (market = new AbortController());
  sleep(180_000).then(market.abort.bind(market));
  poll(
    signal,
    100,
    async () => void (await pay(network, member, { region: network.here, number: 0 }, 1, "market dues")),
  );
  return `For three minutes the ${member.name} pays the treasury ${money.format(1)}, several times a second.`;
}
