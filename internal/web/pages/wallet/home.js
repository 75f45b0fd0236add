import { isFrozen } from "/lib/account.js";
import { h, live } from "/lib/dom.js";
import { icon } from "/lib/icons.js";
import { figure, heading, note } from "/lib/parts.js";
import { reminders } from "/lib/progress.js";
import { link } from "/lib/router.js";
import { sentence, t, takesNoPayments } from "/lib/words.js";
import { earlierPurses } from "/wallet/earlier-purses.js";
import { history, pendingExports } from "/wallet/history.js";
import { Holdings } from "/wallet/holdings.js";
import { raiseNote, setFirstLimit } from "/wallet/limit.js";
import { requestNotes } from "/wallet/mistakes.js";
import { asOf, describeRecall, describeRetirement, whyUnread } from "/wallet/purse-words.js";
import { purseList } from "/wallet/purses.js";
import { onlyLooks, removedFrom } from "/wallet/rights.js";
import { pinWarning } from "/wallet/safety.js";

const action = (href, name, label) => h("a.action", { href }, icon(name), label);

export function home(wallet, _, signal) {
  const account = wallet.home;
  const holdings = new Holdings(wallet, signal);
  wallet.names.learnFrom(wallet.outbox).catch(console.warn);
  setFirstLimit(wallet.network, account).catch(console.debug);
  return [
    h("h1.unseen", t("Wallet")),
    balance(wallet, holdings, account, signal),
    warnings(wallet, account, signal),
    wallet.safeguards.warning(signal),
    reminders(wallet, signal),
    requestNotes(wallet, signal),
    live(h("nav.actions", { "aria-label": t("Wallet") }), account, signal, () => !account.removed && homeActions(account)),
    purseList(wallet, holdings, signal),
    pendingExports(wallet, holdings, account, signal),
    history(wallet, holdings, account, signal),
  ];
}

const homeActions = ({ spends, summary }) => [
  spends && action("#new-payment", "out", t("Pay")),
  spends && action("#scan", "till", t("Scan")),
  summary?.state !== "closed" && action("#receive", "in", t("Receive")),
  spends && summary?.state !== "closed" && action("#load-purse", "boat", t("Travel")),
  action("#contacts", "person", t("Contacts")),
  action("#search", "search", t("Search")),
  action("#mandates", "clock", t("Mandates")),
  action("#devices", "device", t("Devices")),
  action("#safety", "key", t("Safety")),
];

export function purse(wallet, { region: name }, signal) {
  const region = wallet.otherRegion(name);
  const holdings = new Holdings(wallet, signal);
  const watch = holdings.purseIn(region);
  const screens = new Map();
  function draw() {
    const { account, contact } = watch;
    if (!account || ["forbidden", "in_doubt", "disowned"].includes(contact)) return unreadPurse(wallet, watch);
    if (!screens.has(account)) screens.set(account, h("div.screen", readPurse(wallet, holdings, account, signal)));
    return screens.get(account);
  }
  const news = () => describeRecall(wallet, watch) ?? describeRetirement(wallet, watch, holdings.sums.purses.get(region.name));
  return [
    heading(t("Purse on {island}", { island: region.title })),
    live(h("div.stack"), holdings, signal, () => news() && note("wait", sentence(news()))),
    live(h("div.stack"), holdings, signal, draw),
  ];
}

function unreadPurse(wallet, watch) {
  const { home, purseRegions } = wallet;
  const mayRecall = home.spends && !home.removed && purseRegions.includes(watch.region);
  return [
    note("wait", whyUnread(wallet, watch)[1]),
    home.removed && watch.contact === "unreachable" && removedFrom(wallet, home),
    mayRecall && h("a.button.quiet", { href: link("send-home", { region: watch.region.name }) }, t("Send it home")),
  ];
}

function readPurse(wallet, holdings, account, signal) {
  const { name } = account.region;
  account.watch(signal);
  return [
    balance(wallet, holdings, account, signal),
    warnings(wallet, account, signal),
    h(
      "nav.actions",
      { "aria-label": t("Purse") },
      action(link("new-payment", { from: name }), "out", t("Pay")),
      action(link("load-purse", { region: name }), "boat", t("Add more")),
      action(link("send-home", { region: name }), "returned", t("Send home")),
      action(link("search", { address: account.address }), "search", t("Search")),
    ),
    pendingExports(wallet, holdings, account, signal),
    earlierPurses(wallet, account, signal),
    history(wallet, holdings, account, signal),
  ];
}

function balance({ outbox, home }, holdings, account, signal) {
  return live(h("section.sea", { "aria-label": t("Balance") }), holdings, signal, () => {
    const { sums } = holdings;
    const { balance, since } = account === home ? sums.home : sums.purses.get(account.region.name);
    const read = account.balance(outbox);
    return [
      h("p", h("bdi", account === home ? (account.summary?.name ?? t("Your account")) : t("Travel purse"))),
      balance === undefined ? h("p.figure", "…") : figure(balance),
      h(
        "p.foot",
        h("span.code", account.address),
        read && account.contact !== "live" && h("span", asOf(read.time, since)),
      ),
    ];
  });
}

function warnings(wallet, account, signal) {
  return live(h("div.stack", { role: "status" }), account, signal, () => {
    const { contact, summary, region } = account;
    if (account.removed) return removedFrom(wallet, account);
    return [
      contact === "unreachable" && note("wait", t("{island} cannot be reached from here just now.", { island: region.title })),
      summary?.fenced && note("bad", takesNoPayments(region)),
      isFrozen(summary) && note("bad", t("This account is frozen, and cannot pay. A registrar can say why.")),
      summary?.state === "closed" && note("bad", t("This account is closed.")),
      !account.spends && onlyLooks(),
      account === wallet.home && [pinWarning(wallet), raiseNote(summary?.limit)],
    ];
  });
}
