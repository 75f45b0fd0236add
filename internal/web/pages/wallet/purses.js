import { h, live } from "/lib/dom.js";
import { icon } from "/lib/icons.js";
import * as money from "/lib/money.js";
import { orderForm } from "/lib/order-form.js";
import * as orders from "/lib/orders.js";
import { amountField, choice, heading, note } from "/lib/parts.js";
import { link } from "/lib/router.js";
import { asOf, describePurse, describeRecall, describeRetirement, leftInReplaced } from "/wallet/purse-words.js";
import { removedScreen } from "/wallet/rights.js";

export function purseList(wallet, holdings, signal) {
  return live(h("section.stack"), holdings, signal, () => {
    const { purses, sums } = holdings;
    const row = (watch) => [purseRow(wallet, watch, sums.purses.get(watch.region.name)), replacedRow(wallet, watch)];
    return purses.length > 0 && [h("h2", "Travel purses"), h("ul.card.rows", purses.map(row))];
  });
}

function purseRow(wallet, watch, holding) {
  const { words, balance } = describePurse(wallet, watch, holding);
  const news = describeRecall(wallet, watch) ?? describeRetirement(wallet, watch, holding);
  return h(
    "li",
    h(
      "a.row",
      { href: link("purse", { region: watch.region.name }) },
      h("span.disc", icon("wallet")),
      h("span.what", h("b", watch.region.title), h("small", words), news && h("small", news)),
      balance !== undefined && h("b.sum", money.digits(balance)),
    ),
  );
}

function replacedRow(wallet, watch) {
  const left = leftInReplaced(wallet, watch);
  return (
    left &&
    h(
      "li.row",
      h("span.disc.wait", icon("boat")),
      h("span.what", h("b", `Earlier purse on ${watch.region.title}`), h("small", `Coming home. ${asOf(left.time, [])}`)),
      h("b.sum", money.digits(left.balance)),
    )
  );
}

export function loadPurse(wallet, query, signal) {
  const { network, home } = wallet;
  const others = network.regions.filter((region) => region !== home.region).map(({ name, title }) => [name, title]);
  if (!others.length)
    return [heading("Load a travel purse"), note("plain", "The cooperative has no other island yet.")];
  const older = (home.summary?.purses ?? []).filter(({ anchor }) => !anchor);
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
    older.map(({ region }) =>
      note("plain", `A load to ${network.region(region).title} opens a new purse there. Whatever the old one holds comes home.`),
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
  const region = wallet.otherRegion(query.region);
  // On the island the purse can be emptied at once. From anywhere else home asks for it, as it does if a load may be yet to come.
  const purse = await wallet.purse(region).catch(() => undefined);
  const account =
    (await purse?.refresh().then(
      () => (purse.summary.balance > 0 || wallet.home.removed ? purse : undefined),
      () => undefined,
    )) ?? wallet.home;
  if (account.removed) return removedScreen(wallet);
  const recalls = account === wallet.home ? region.name : undefined;
  const [there, home] = [region.title, wallet.home.region.title];
  const compose = () => [
    account,
    orders.sendHome(region),
    { title: "Sending a purse home", done: "Asked for", recalls, facts: [["Purse", region.title]] },
  ];
  return [
    heading("Send the purse home"),
    h(
      "section.card",
      orderForm(
        wallet,
        { compose, consent: "I have finished spending there", signal },
        h(
          "p",
          recalls
            ? `${home} asks for it by the next link or boat. All that is then left on ${there} returns by the one after.`
            : `All that is left on ${there} returns to ${home} by the next link or boat.`,
        ),
        h("button", "Send it home"),
      ),
    ),
  ];
}
