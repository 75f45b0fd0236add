import { revoked } from "/lib/device.js";
import { h, live } from "/lib/dom.js";
import { icon } from "/lib/icons.js";
import { figure, heading, note } from "/lib/parts.js";
import { reminders } from "/lib/progress.js";
import { link } from "/lib/router.js";
import { moment } from "/lib/words.js";
import { history, pendingExports } from "/wallet/history.js";
import { purseList } from "/wallet/purses.js";

const action = (href, name, label) => h("a.action", { href }, icon(name), label);

export function home(wallet, _, signal) {
  const account = wallet.home;
  account.watch(signal);
  return [
    h("h1.unseen", "Wallet"),
    balance(wallet, account, signal, () => account.summary?.name ?? "Your account"),
    warnings(wallet, account, signal),
    reminders(wallet, signal),
    h(
      "nav.actions",
      { "aria-label": "Wallet" },
      action("#new-payment", "out", "Pay"),
      action("#receive", "in", "Receive"),
      action("#load-purse", "boat", "Travel"),
      action("#devices", "device", "Devices"),
    ),
    purseList(wallet, signal),
    pendingExports(account, signal),
    history(account, signal),
  ];
}

export async function purse(wallet, { region: name }, signal) {
  const region = wallet.network.region(name);
  const account = await wallet.purse(region).catch(() => undefined);
  const top = heading(`Purse on ${region.title}`);
  if (!account) {
    const recall = h("a.button.quiet", { href: link("send-home", { region: name }) }, "Send it home");
    return [top, note("wait", `It has not arrived yet, or ${region.title} is out of reach from here.`), recall];
  }
  account.watch(signal);
  return [
    top,
    balance(wallet, account, signal, () => "Travel purse"),
    warnings(wallet, account, signal),
    h(
      "nav.actions",
      { "aria-label": "Purse" },
      action(link("new-payment", { from: name }), "out", "Pay"),
      action(link("load-purse", { region: name }), "boat", "Add more"),
      action(link("send-home", { region: name }), "returned", "Send home"),
    ),
    pendingExports(account, signal),
    history(account, signal),
  ];
}

function balance({ outbox }, account, signal, name) {
  return live(h("section.sea", { "aria-label": "Balance" }), [account, outbox], signal, () => {
    const newest = account.balance(outbox);
    return [
      h("p", h("bdi", name())),
      newest ? figure(newest.balance) : h("p.figure", "…"),
      h(
        "p.foot",
        h("span.code", account.address),
        newest && account.contact !== "live" && h("span", `As of ${moment(newest.time)}`),
      ),
    ];
  });
}

function warnings({ network, home }, account, signal) {
  return live(h("div.stack", { role: "status" }), account, signal, () => {
    const { contact, summary, region } = account;
    if (contact === "revoked")
      return account === home
        ? revoked(network, "wallet", home.key)
        : note("bad", "This device may no longer use this purse.");
    return [
      contact === "unreachable" &&
        note("wait", `${region.title} cannot be reached from here just now. The money there is safe.`),
      summary?.fenced && note("bad", `${region.title} was restored from a backup or was long switched off, and takes no payments just now.`),
      summary?.state === "frozen" && note("bad", "This account is frozen, and cannot pay. A registrar can say why."),
      summary?.state === "closed" && note("bad", "This account is closed."),
      !account.spends && note("plain", "This device can look, but not pay."),
    ];
  });
}
