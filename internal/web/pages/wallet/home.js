import { revoked } from "/lib/device.js";
import { h, live } from "/lib/dom.js";
import { icon } from "/lib/icons.js";
import { t } from "/lib/language.js";
import * as money from "/lib/money.js";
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
    h("h1.unseen", t`Wallet`),
    balance(wallet, account, signal, () => account.summary?.name ?? t`Your account`),
    wallet.others.length > 0 && h("a.button.quiet", { href: "#family" }, t`Change account`),
    warnings(wallet, account, signal),
    reminders(wallet, signal),
    h(
      "nav.actions",
      { "aria-label": t`Wallet` },
      action("#scan", "till", t`Scan`),
      action("#new-payment", "out", t`Pay`),
      action("#receive", "in", t`Receive`),
      action("#load-purse", "boat", t`Travel`),
      action("#devices", "device", t`Devices`),
    ),
    purseList(wallet, signal),
    pendingExports(account, signal),
    history(wallet, account, signal),
  ];
}

export async function purse(wallet, { region: name }, signal) {
  const region = wallet.network.region(name);
  const account = await wallet.purse(region).catch(() => undefined);
  const top = heading(t`Purse on ${region.title}`);
  if (!account) {
    const recall = h("a.button.quiet", { href: link("send-home", { region: name }) }, t`Send it home`);
    return [top, note("wait", t`It has not arrived yet, or ${region.title} is out of reach from here.`), recall];
  }
  account.watch(signal);
  return [
    top,
    balance(wallet, account, signal, () => t`Travel purse`),
    warnings(wallet, account, signal),
    h(
      "nav.actions",
      { "aria-label": t`Purse` },
      action(link("new-payment", { from: name }), "out", t`Pay`),
      action(link("receive", { region: name }), "in", t`Receive`),
      action(link("load-purse", { region: name }), "boat", t`Add more`),
      action(link("send-home", { region: name }), "returned", t`Send home`),
    ),
    pendingExports(account, signal),
    history(wallet, account, signal),
  ];
}

function balance({ outbox }, account, signal, name) {
  return live(h("section.sea", { "aria-label": t`Balance` }), [account, outbox], signal, () => {
    const newest = account.balance(outbox);
    return [
      h("p", h("bdi", name())),
      newest ? figure(newest.balance) : h("p.figure", "…"),
      h(
        "p.foot",
        h("span.code", account.address),
        newest && account.contact !== "live" && h("span", t`As of ${moment(newest.time)}`),
      ),
    ];
  });
}

function warnings({ network, home, pin, key }, account, signal) {
  return live(h("div.stack", { role: "status" }), account, signal, () => {
    const { contact, summary, region } = account;
    if (contact === "revoked")
      return account === home
        ? revoked(network, "wallet", key)
        : note("bad", t`This device may no longer use this purse.`);
    return [
      contact === "unreachable" &&
        note("wait", t`${region.title} cannot be reached from here just now. The money there is safe.`),
      summary?.fenced && note("bad", t`${region.title} was restored from a backup, and takes no payments just now.`),
      summary?.state === "frozen" && note("bad", t`This account is frozen, and cannot pay. A registrar can say why.`),
      summary?.state === "closed" && note("bad", t`This account is closed.`),
      !account.spends && note("plain", t`This device can look, but not pay.`),
      account.daily && note("plain", t`This device can pay up to ${money.format(account.daily)} a day.`),
      account.spends &&
        !pin.isSet &&
        note("plain", t`Anyone who holds this phone can spend from it. `, h("a", { href: "#pin" }, t`Set a PIN`)),
    ];
  });
}
