import { h, live } from "/lib/dom.js";
import { icon } from "/lib/icons.js";
import * as money from "/lib/money.js";
import { orderForm } from "/lib/order-form.js";
import * as orders from "/lib/orders.js";
import { amountField, choice, heading, note } from "/lib/parts.js";
import { link } from "/lib/router.js";
import { inEnglish, t } from "/lib/words.js";
import { asOf, describePurse, describeRecall, describeRetirement, leftInReplaced } from "/wallet/purse-words.js";
import { removedScreen } from "/wallet/rights.js";

export function purseList(wallet, holdings, signal) {
  return live(h("section.stack"), holdings, signal, () => {
    const { purses, sums } = holdings;
    const row = (watch) => [purseRow(wallet, watch, sums.purses.get(watch.region.name)), replacedRow(wallet, watch)];
    return purses.length > 0 && [h("h2", t("Travel purses")), h("ul.card.rows", purses.map(row))];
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
      h("span.what", h("b", t("Earlier purse on {island}", { island: watch.region.title })), h("small", t("Coming home."), " ", asOf(left.time, []))),
      h("b.sum", money.digits(left.balance)),
    )
  );
}

export function loadPurse(wallet, query, signal) {
  const { network, home } = wallet;
  const others = network.regions.filter((region) => region !== home.region).map(({ name, title }) => [name, title]);
  if (!others.length)
    return [heading(t("Load a travel purse")), note("plain", t("The cooperative has no other island yet."))];
  const older = (home.summary?.purses ?? []).filter(({ anchor }) => !anchor);
  function compose(fields) {
    const [region, amount] = [network.region(fields.region), money.parse(fields.amount)];
    return [
      home,
      orders.loadPurse(region, amount),
      { title: t("Purse for {island}", { island: region.title }), amount, purse: region.name, facts: [] },
    ];
  }
  return [
    heading(t("Load a travel purse")),
    h(
      "p",
      t("Send money ahead of a trip. What the purse then holds, you can spend there from this phone, even while {home} is cut off.", { home: home.region.title }),
    ),
    older.map(({ region }) =>
      note("plain", t("A load to {island} opens a new purse there. Whatever the old one holds comes home.", { island: network.region(region).title })),
    ),
    h(
      "section.card",
      orderForm(
        wallet,
        { compose, consent: t("I mean to send this ahead"), signal },
        choice(t("Island"), "region", others, query.region),
        amountField(),
        h("button", t("Load the purse")),
      ),
    ),
  ];
}

export async function sendHome(wallet, query, signal) {
  const region = wallet.otherRegion(query.region);
  // On the island the purse can be emptied at once. From anywhere else home asks for it, as it does if a load may be yet to come.
  const purse = await wallet.purse(region).catch(() => undefined);
  // So it does after a restore there, while no money may leave.
  const mayLeave = () => purse.summary.balance > 0 && !purse.summary.unreconciled?.includes(wallet.home.region.name);
  const account =
    (await purse?.refresh().then(
      () => (mayLeave() || wallet.home.removed ? purse : undefined),
      () => undefined,
    )) ?? wallet.home;
  if (account.removed) return removedScreen(wallet);
  const recalls = account === wallet.home ? region.name : undefined;
  const [there, home] = [region.title, wallet.home.region.title];
  const compose = () => [
    account,
    orders.sendHome(region),
    { title: inEnglish("Sending a purse home"), done: inEnglish("Asked for"), recalls, facts: [[inEnglish("Purse"), region.title]] },
  ];
  return [
    heading(t("Send the purse home")),
    h(
      "section.card",
      orderForm(
        wallet,
        { compose, consent: t("I have finished spending there"), signal },
        h(
          "p",
          recalls
            ? t("{home} asks for it by the next link or boat. All that is then left on {island} returns by the one after.", { home, island: there })
            : t("All that is left on {island} returns to {home} by the next link or boat.", { island: there, home }),
        ),
        h("button", t("Send it home")),
      ),
    ),
  ];
}
