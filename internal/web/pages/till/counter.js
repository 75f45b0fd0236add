import { randomHex } from "/lib/bytes.js";
import { revoked } from "/lib/device.js";
import { h, live } from "/lib/dom.js";
import { t } from "/lib/language.js";
import * as money from "/lib/money.js";
import * as orders from "/lib/orders.js";
import { amountField, badge, field, figure, form, memoText, note, qr, verdict } from "/lib/parts.js";
import { reminders } from "/lib/progress.js";
import { go, link, replace } from "/lib/router.js";
import { shortCode } from "/lib/short-code.js";
import { clock } from "/lib/words.js";
import { Relay } from "/till/relay.js";
import { scanner } from "/till/scanner.js";
import { takings } from "/till/takings.js";

const memoOf = (item, sale) => `${item ?? ""} #${sale}`.trim();

function layout(till, signal, ...front) {
  const { account } = till.day;
  const contact = {
    live: ["good", t`Live`],
    connecting: ["plain", t`Connecting`],
    unreachable: ["wait", t`Reconnecting`],
    revoked: ["bad", t`Removed`],
  };
  return [
    live(h("div.shopfront"), account, signal, () => [
      h("div", h("h1", h("bdi", account.summary?.name ?? t`Till`)), h("p.code.aside", account.address)),
      badge(...contact[account.contact]),
    ]),
    live(
      h("div.stack", { role: "status" }),
      account,
      signal,
      () => account.contact === "revoked" && revoked(till.network, "till", account.key),
    ),
    reminders(till, signal),
    h("div.counter", h("section.card.stack", front), takings(till.day, signal)),
  ];
}

export function counter(till, _, signal) {
  // The sale is in the address, so a reload shows the same code.
  function charge({ amount, item }) {
    const sale = randomHex(4);
    orders.text(memoOf(item, sale));
    go("sale", { amount: money.plain(money.parse(amount)), item: item.trim(), sale });
  }
  const amount = amountField();
  amount.querySelector("input").autofocus = true;
  return layout(
    till,
    signal,
    h("h2", t`New sale`),
    form(charge, amount, field(t`For (optional)`, { name: "item", maxlength: 60 }), h("button", t`Show the code`)),
  );
}

export function sale(till, query, signal) {
  const { day } = till;
  const amount = money.parse(query.amount);
  const memo = memoOf(query.item, query.sale);
  const request = link("pay", { to: day.account.address, amount: query.amount, memo, sale: query.sale });
  const code = qr(`${location.origin}/wallet${request}`, t`Link that pays ${money.format(amount)}`);
  const over = new AbortController(); // The screen may stay open on a sale that is paid.
  const open = AbortSignal.any([signal, over.signal]);
  const relay = new Relay(day.account, { memo, amount }, open);
  const scanning = h(
    "div.scanning",
    scanner((scanned) => relay.take(scanned), open),
  );
  const back = h("div", h("a.button.quiet", { href: "#" }, t`Back to the till`));

  /** The account's history says most, since it has the refunds too. The receipt of a relayed order may come sooner. */
  function standing() {
    const { payments, kept } = day.standingOf({ memo, amount });
    if (payments.length) return settled(payments[0], kept);
    if (relay.state !== "paid") return undefined;
    const { time, replayed } = relay.receipt;
    return settled({ amount, memo, time }, replayed && !day.reachBack(time) ? undefined : amount);
  }
  function state() {
    const paid = standing();
    scanning.hidden = Boolean(paid) || relay.state === "sending";
    back.hidden = Boolean(paid);
    if (paid) {
      over.abort();
      return [paid, h("a.button", { href: "#" }, t`Next sale`)];
    }
    if (relay.state === "sending") return relaying(relay, amount);
    return [
      figure(amount),
      h("p", memoText(memo)),
      notRelayed(relay, query),
      code,
      h(
        "p",
        h("small", t`Or type this under Pay, with the amount`),
        h("b.code.short", shortCode(day.account.address, amount, query.sale)),
      ),
      day.account.contact === "live" && day.whole && !day.account.mayLackAfter(0)
        ? h("p", badge("wait", t`Waiting for payment`))
        : note(
            "wait",
            t`The till cannot see payments just now. One made meanwhile will show here: do not ask for it again.`,
          ),
      h(
        "p.aside",
        till.network.demo
          ? t`In the demo, click the code to pay it.`
          : t`Money from another island counts only once it has arrived.`,
      ),
    ];
  }
  const status = live(h("div.stack.centred.sale", { role: "status" }), [day, relay], signal, state);
  return layout(till, signal, status, scanning, back);
}

function relaying({ why }, amount) {
  if (!why) return verdict("wait", t`Sending…`, figure(amount));
  const advice = h("p", h("b", t`Do not ask for it again. `), t`While this screen is open the till keeps trying.`);
  return verdict("wait", t`Not confirmed yet`, figure(amount), h("p", why, t` It may have gone through.`), advice);
}

/** A phone with no network has not heard of a refusal, and offers only the same order. So another try is a new sale. */
function notRelayed({ state, why }, query) {
  if (state === "declined")
    return note(
      "bad",
      h("b", t`The buyer's code was not accepted. `),
      why,
      t` Any payment of this sale will show here.`,
    );
  if (state !== "refused") return undefined;
  const again = () => replace("sale", { ...query, sale: randomHex(4) });
  return [
    note("bad", h("b", t`The buyer's code was refused. `), why, t` It paid nothing, and never will.`),
    h("button.quiet", { onclick: again }, t`Charge again, as a new sale`),
  ];
}

/** A sale is paid while the stall has kept its price. */
function settled({ amount, memo, time, counterparty, name }, kept) {
  const detail = h("p.aside", clock(time), counterparty && [" · ", h("bdi", name ?? counterparty)]);
  const say = (tone, title, shown) => verdict(tone, title, figure(shown), h("p", memoText(memo)), detail);
  if (kept === undefined) return say("wait", t`Checking for refunds…`, amount);
  if (kept === 0) return say("plain", t`Refunded`, amount);
  if (kept < amount)
    return [say("plain", t`Partly refunded`, amount - kept), h("p", t`${money.format(kept)} has been kept.`)];
  return [
    say("good", t`Paid`, amount),
    kept > amount &&
      note("wait", t`This code has been overpaid by ${money.format(kept - amount)}. Refund that from today's list.`),
  ];
}
