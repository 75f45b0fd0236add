import { randomHex } from "/lib/bytes.js";
import { revoked } from "/lib/device.js";
import { h, live } from "/lib/dom.js";
import * as money from "/lib/money.js";
import * as orders from "/lib/orders.js";
import { amountField, badge, field, figure, form, memoText, note, qr, verdict } from "/lib/parts.js";
import { reminders } from "/lib/progress.js";
import { go, link } from "/lib/router.js";
import { clock, clockToSecond } from "/lib/words.js";
import { takings } from "/till/takings.js";

const memoOf = (item, sale) => `${item ?? ""} #${sale}`.trim();

function layout(till, signal, ...front) {
  const { account } = till.day;
  const contact = {
    live: ["good", "Live"],
    connecting: ["plain", "Connecting"],
    unreachable: ["wait", "Reconnecting"],
    revoked: ["bad", "Removed"],
  };
  return [
    live(h("div.shopfront"), account, signal, () => [
      h("div", h("h1", h("bdi", account.summary?.name ?? "Till")), h("p.code.aside", account.address)),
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
    go("sale", { amount: money.plain(money.parse(amount)), item: item.trim(), sale, ...till.day.place });
  }
  const amount = amountField();
  amount.querySelector("input").autofocus = true;
  return layout(
    till,
    signal,
    h("h2", "New sale"),
    form(charge, amount, field("For (optional)", { name: "item", maxlength: 60 }), h("button", "Show the code")),
  );
}

export function sale(till, query, signal) {
  const { day } = till;
  const amount = money.parse(query.amount);
  const memo = memoOf(query.item, query.sale);
  const request = link("pay", { to: day.account.address, amount: query.amount, memo, sale: query.sale });
  const code = qr(`${location.origin}/wallet${request}`, `Link that pays ${money.format(amount)}`);
  const shown = { after: Number(query.after ?? 0), at: Number(query.at ?? 0), history: query.history ?? "" };
  day.reachBackTo(shown, signal);
  function unpaid() {
    const { account } = day;
    if (account.contact !== "live" || !day.whole || day.lacksFrom(shown) || account.mayLackAfter(0))
      return note("wait", "The till cannot see payments just now. One made meanwhile will show here: do not ask for it again.");
    // The trustees make a forgotten payment good by a correction, which does not bear the sale's memo.
    if (day.mayBeCorrected(amount, shown))
      return note("wait", "The trustees have credited this amount by a correction. It may be for this sale: ask before you charge again.");
    if ((account.summary.history ?? "") !== shown.history)
      return note("wait", "The ledger has been restored since this code was made, and may have forgotten its payment. Ask before you charge again.");
    return h("p", badge("wait", "Waiting for payment"));
  }
  function state() {
    const { payments, kept, asOf } = day.standingOf({ memo, amount, began: shown });
    const inDoubt = payments.some((line) => day.mayBeTakenBack(line));
    if (payments.length) return [settled(payments[0], kept, asOf, inDoubt), h("a.button", { href: "#" }, "Next sale")];
    return [
      figure(amount),
      h("p", memoText(memo)),
      code,
      unpaid(),
      h(
        "p.aside",
        till.network.demo
          ? "In the demo, click the code to pay it."
          : "Money from another island counts only once it has arrived.",
      ),
      h("a.button.quiet", { href: "#" }, "Back to the till"),
    ];
  }
  return layout(till, signal, live(h("div.stack.centred.sale", { role: "status" }), day, signal, state));
}

/** A sale is paid while the stall has kept its price. */
function settled({ amount, memo, time, counterparty }, kept, asOf, inDoubt) {
  const say = (tone, title, shown) =>
    verdict(tone, title, figure(shown), h("p", memoText(memo)), h("p.aside", `${clock(time)} · ${counterparty}`));
  if (kept === undefined) return say("wait", "Checking for refunds…", amount);
  const dated = asOf && h("p.aside", `As the ledger stood at ${clockToSecond(asOf)}.`);
  if (kept === 0) return [say("plain", "Refunded", amount), dated];
  if (inDoubt)
    return [
      say("wait", "May have been taken back", amount),
      note("wait", "The trustees have since charged this account by a correction. It may be for this sale: ask them."),
    ];
  if (kept < amount)
    return [say("plain", "Partly refunded", amount - kept), h("p", `${money.format(kept)} has been kept.`), dated];
  return [
    say("good", "Paid", amount),
    kept > amount &&
      note("wait", `This code has been overpaid by ${money.format(kept - amount)}. Refund that from today's list.`),
  ];
}
