// The weather, for the demo only: a real node has no /demo/.

import { h } from "/lib/dom.js";
import { keyFromSeed } from "/lib/keys.js";
import * as money from "/lib/money.js";
import * as orders from "/lib/orders.js";
import { poll, sleep } from "/lib/wait.js";
import { capital, rich, sentence, t, told } from "/lib/words.js";

export function demoPanel(network) {
  const { here, demo } = network;
  const locals = demo.members.filter(({ region }) => region === here.name);
  const stranger = demo.members.find(({ region }) => region !== here.name);
  const said = h("p.said", { role: "status" }, t("Take these in order, and watch the map."));
  function step(label, why, act) {
    async function onclick() {
      said.textContent = t("One moment…");
      said.textContent = await act().then(sentence, (error) => error.message);
    }
    return h("li", h("button.quiet", { onclick }, label), h("small", why));
  }
  async function payAcross() {
    await pay(network, locals[0], network.locate(stranger.address), 3000, "wool");
    return t("{payer} paid {payee} on {island} {amount}, and had an answer at once.", { payer: called(locals[0]), payee: called(stranger), island: capital(stranger.region), amount: money.format(3000) });
  }
  const tab = (page, { name }, label) => h("a", { href: `/${page}?as=${name}`, target: "_blank" }, label);
  const wallet = tab("wallet", locals[0], t("{name}'s wallet", { name: called(locals[0]) }));
  const till = tab("till", locals[1], t("{name}'s till", { name: called(locals[1]) }));
  return h(
    "section.card.stack.demo",
    h(
      "div.titlebar",
      h("h2", t("The whole idea in two minutes")),
      h("p.aside", rich("Or open {wallet} and {till}.", { wallet, till })),
    ),
    h(
      "ol.tour",
      step(t("Open the market"), t("Local payments begin."), async () => openMarket(network, locals.at(-1))),
      stranger && [
        step(t("Cut the link"), t("The market carries on."), () => control("cut", here)),
        step(t("Pay {island}", { island: capital(stranger.region) }), t("The money has to wait."), payAcross),
        step(t("Sail the boat"), t("A drive delivers it, once."), () => control("boat")),
      ],
      step(t("Kill the leader"), t("Another node takes over."), () => control("kill", here)),
      stranger && step(t("Restore the link"), t("The islands catch up."), () => control("restore", here)),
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
  return t("For three minutes {name} pays the treasury {amount}, several times a second.", { name: called(member), amount: money.format(1) });
}

const called = ({ name }) => told(`the ${name}`);
