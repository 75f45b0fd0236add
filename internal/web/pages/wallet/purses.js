import { h, live, show } from "/lib/dom.js";
import { icon } from "/lib/icons.js";
import * as money from "/lib/money.js";
import * as orders from "/lib/orders.js";
import { amountField, choice, heading, note } from "/lib/parts.js";
import { orderForm } from "/lib/progress.js";
import { link } from "/lib/router.js";
import { poll } from "/lib/wait.js";
import { moment } from "/lib/words.js";

export function purseList(wallet, signal) {
  const rows = new Map();
  const row = (region) => rows.get(region) ?? rows.set(region, purseRow(wallet, region, signal)).get(region);
  const list = h("ul.card.rows");
  return live(h("section.stack"), wallet.home, signal, () => {
    show(list, wallet.purseRegions.map(row));
    return rows.size > 0 && [h("h2", "Travel purses"), list];
  });
}

// Only the purse's own region knows what is left in it.
function purseRow(wallet, region, signal) {
  const row = h("a.row", { href: link("purse", { region: region.name }) });
  const draw = (state, summary) =>
    show(
      row,
      h("span.disc", icon("wallet")),
      h("span.what", h("b", region.title), h("small", state)),
      summary && h("b.sum", money.digits(summary.balance)),
    );
  draw("Looking…");
  poll(signal, 3000, async () => {
    let purse;
    try {
      purse = await wallet.purse(region);
      await purse?.refresh();
      draw(purse ? "Ready to spend there" : "Not arrived yet", purse?.summary);
    } catch {
      draw(purse?.summary ? `As of ${moment(purse.summary.seen)}` : "Out of reach from here", purse?.summary);
    }
  });
  return h("li", row);
}

export function loadPurse(wallet, query) {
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
      `Send money ahead of a trip. Once it has arrived you can spend it there from this phone, even while ${home.region.title} is cut off.`,
    ),
    h(
      "section.card",
      orderForm(
        wallet,
        { compose },
        choice("Island", "region", others, query.region),
        amountField(),
        h("button", "Load the purse"),
      ),
    ),
  ];
}

export async function sendHome(wallet, query) {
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
        { compose },
        h("p", `All that is left on ${region.title} returns to ${wallet.home.region.title} by the next link or boat.`),
        h("button", "Send it home"),
      ),
    ),
  ];
}
