import { h, live, show } from "/lib/dom.js";
import { icon } from "/lib/icons.js";
import * as money from "/lib/money.js";
import { orderForm } from "/lib/order-form.js";
import * as orders from "/lib/orders.js";
import { amountField, choice, heading, note } from "/lib/parts.js";
import { link } from "/lib/router.js";
import { poll } from "/lib/wait.js";
import { capital, moment } from "/lib/words.js";

const lookEvery = 3000;

const unreadable = {
  forbidden: "This device may no longer use it",
  in_doubt: "Frozen until word comes from home",
};

export function purseList(wallet, signal) {
  const rows = new Map();
  const row = (region) => rows.get(region) ?? rows.set(region, purseRow(wallet, region, signal)).get(region);
  const list = h("ul.card.rows");
  return live(h("section.stack"), wallet.home, signal, () => {
    show(list, wallet.purseRegions.map(row));
    return rows.size > 0 && [h("h2", "Travel purses"), list];
  });
}

// Only the purse's own region knows what is left in it, and whether it can be spent.
function purseRow(wallet, region, signal) {
  const row = h("a.row", { href: link("purse", { region: region.name }) });
  const draw = (state, known) =>
    show(
      row,
      h("span.disc", icon("wallet")),
      h("span.what", h("b", region.title), h("small", state)),
      known && h("b.sum", money.digits(known.balance)),
    );
  const loading = () =>
    Boolean(wallet.home.summary?.pending.some((sent) => sent.region === region.name && !sent.payee));
  let purse;
  let wasLoading;
  let lapse;
  function drawLastKnown() {
    const known = purse?.balance(wallet.outbox);
    draw(known ? `As of ${moment(known.time)}` : "Out of reach from here", known);
  }
  async function look() {
    wasLoading = loading();
    try {
      purse = await wallet.purse(region);
      await purse?.refresh();
      if (purse) draw(readiness(purse.summary), purse.summary);
      else draw(loading() ? "Waiting to hear" : "Nothing there for this device");
      renew();
    } catch (problem) {
      if (!(problem.code in unreadable)) return drawLastKnown();
      draw(unreadable[problem.code]);
      renew();
    }
  }
  // A request can hang for far longer than its last answer stays true.
  function renew() {
    clearTimeout(lapse);
    lapse = setTimeout(drawLastKnown, 2 * lookEvery);
  }
  draw("Looking…");
  renew();
  poll(signal, lookEvery, look);
  wallet.home.addEventListener("change", () => loading() === wasLoading || look(), { signal });
  return h("li", row);
}

function readiness({ state, fenced, balance }) {
  if (state !== "open") return capital(state);
  if (fenced) return "Cannot be spent just now";
  return balance > 0 ? "Ready to spend there" : "Empty";
}

export function loadPurse(wallet, query, signal) {
  const { network, home } = wallet;
  const others = network.regions.filter((region) => region !== home.region).map(({ name, title }) => [name, title]);
  if (!others.length)
    return [heading("Load a travel purse"), note("plain", "The cooperative has no other island yet.")];
  function compose(fields) {
    const [region, amount] = [network.region(fields.region), money.parse(fields.amount)];
    return [
      home,
      orders.loadPurse(region, amount),
      { title: `Purse for ${region.title}`, amount, purse: region.name, facts: [] },
    ];
  }
  return [
    heading("Load a travel purse"),
    h(
      "p",
      `Send money ahead of a trip. What the purse then holds, you can spend there from this phone, even while ${home.region.title} is cut off.`,
    ),
    h(
      "section.card",
      orderForm(
        wallet,
        { compose, consent: "I mean to send this ahead", signal },
        choice("Island", "region", others, query.region),
        amountField(),
        h("button", "Load the purse"),
      ),
    ),
  ];
}

export async function sendHome(wallet, query, signal) {
  const region = wallet.network.region(query.region);
  // On the island the purse can be emptied at once. From anywhere else, home asks for it.
  const purse = await wallet.purse(region).catch(() => undefined);
  const account =
    (await purse?.refresh().then(
      () => purse,
      () => undefined,
    )) ?? wallet.home;
  const compose = () => [
    account,
    orders.sendHome(region),
    { title: "Sending a purse home", done: "Asked for", facts: [["Purse", region.title]] },
  ];
  return [
    heading("Send the purse home"),
    h(
      "section.card",
      orderForm(
        wallet,
        { compose, consent: "I have finished spending there", signal },
        h("p", `All that is left on ${region.title} returns to ${wallet.home.region.title} by the next link or boat.`),
        h("button", "Send it home"),
      ),
    ),
  ];
}
