import { isFrozen } from "/lib/account.js";
import { h, live } from "/lib/dom.js";
import { icon } from "/lib/icons.js";
import { figure, heading, note } from "/lib/parts.js";
import { reminders } from "/lib/progress.js";
import { link } from "/lib/router.js";
import { sentence, takesNoPayments } from "/lib/words.js";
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
    h("h1.unseen", "Wallet"),
    balance(wallet, holdings, account, signal),
    warnings(wallet, account, signal),
    wallet.safeguards.warning(signal),
    reminders(wallet, signal),
    requestNotes(wallet, signal),
    live(h("nav.actions", { "aria-label": "Wallet" }), account, signal, () => !account.removed && homeActions(account)),
    purseList(wallet, holdings, signal),
    pendingExports(wallet, holdings, account, signal),
    history(wallet, holdings, account, signal),
  ];
}

const homeActions = ({ spends, summary }) => [
  spends && action("#new-payment", "out", "Pay"),
  spends && action("#scan", "till", "Scan"),
  summary?.state !== "closed" && action("#receive", "in", "Receive"),
  spends && summary?.state !== "closed" && action("#load-purse", "boat", "Travel"),
  action("#contacts", "person", "Contacts"),
  action("#search", "search", "Search"),
  action("#mandates", "clock", "Mandates"),
  action("#devices", "device", "Devices"),
  action("#safety", "key", "Safety"),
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
    heading(`Purse on ${region.title}`),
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
    mayRecall && h("a.button.quiet", { href: link("send-home", { region: watch.region.name }) }, "Send it home"),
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
      { "aria-label": "Purse" },
      action(link("new-payment", { from: name }), "out", "Pay"),
      action(link("load-purse", { region: name }), "boat", "Add more"),
      action(link("send-home", { region: name }), "returned", "Send home"),
      action(link("search", { address: account.address }), "search", "Search"),
    ),
    pendingExports(wallet, holdings, account, signal),
    history(wallet, holdings, account, signal),
  ];
}

function balance({ outbox, home }, holdings, account, signal) {
  return live(h("section.sea", { "aria-label": "Balance" }), holdings, signal, () => {
    const { sums } = holdings;
    const { balance, since } = account === home ? sums.home : sums.purses.get(account.region.name);
    const read = account.balance(outbox);
    return [
      h("p", h("bdi", account === home ? (account.summary?.name ?? "Your account") : "Travel purse")),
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
      contact === "unreachable" && note("wait", `${region.title} cannot be reached from here just now.`),
      summary?.fenced && note("bad", takesNoPayments(region)),
      isFrozen(summary) && note("bad", "This account is frozen, and cannot pay. A registrar can say why."),
      summary?.state === "closed" && note("bad", "This account is closed."),
      !account.spends && onlyLooks(),
      account === wallet.home && [pinWarning(wallet), raiseNote(summary?.limit)],
    ];
  });
}
