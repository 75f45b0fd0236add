import { isFrozen } from "/lib/account.js";
import { revoked } from "/lib/device.js";
import { h, live } from "/lib/dom.js";
import * as money from "/lib/money.js";
import * as orders from "/lib/orders.js";
import { amountField, badge, field, figure, form, memoText, note, qr, qrImage, verdict } from "/lib/parts.js";
import { reminders } from "/lib/progress.js";
import { go, link } from "/lib/router.js";
import { bareMemo, shortCode } from "/lib/short-code.js";
import { poll } from "/lib/wait.js";
import { clock, clockToSecond, dotted, rich, t, takesNoPayments } from "/lib/words.js";
import { awaitButton, awaitedLink } from "/till/awaited.js";
import { nextReference } from "/till/references.js";
import { canBeTyped, eraOf, memoOf, placeOf, requestOf } from "/till/sale-link.js";
import { scanner } from "/till/scanner.js";
import { takings } from "/till/takings.js";
import { partyOf } from "/till/trade.js";

/** If nobody can pay the stall, returns a word for that, and the reason. */
function shut({ summary, region }) {
  if (summary?.state === "closed") return { word: t("Closed"), why: t("This account is closed, so nobody can pay it.") };
  return summary?.fenced && { word: t("Not taking payments"), why: takesNoPayments(region) };
}

function warning({ network, day: { account } }) {
  if (account.removed) return revoked(network, "till", account);
  if (shut(account)) return note("bad", shut(account).why);
  return isFrozen(account.summary) && note("wait", account.summary.state === "closed" ? t("This account is also frozen, and cannot refund.") : t("This account is frozen. It can be paid, but cannot refund."));
}

function layout(till, signal, ...front) {
  const { account } = till.day;
  const contact = {
    live: ["good", t("Live")],
    connecting: ["plain", t("Connecting")],
    unreachable: ["wait", t("Reconnecting")],
    revoked: ["bad", t("Removed")],
  };
  return [
    live(h("div.shopfront"), account, signal, () => [
      h("div", h("h1", h("bdi", account.summary?.name ?? t("Till"))), h("p.code.aside", account.address)),
      account.summary?.state === "closed" ? badge("bad", t("Closed")) : badge(...contact[account.contact]),
    ]),
    live(h("div.stack", { role: "status" }), account, signal, () => warning(till)),
    reminders(till, signal),
    h("div.counter", h("section.card.stack", front), takings(till.day, signal)),
  ];
}

async function otherScreens(till, signal) {
  const button = (href, label) => h("a.button.quiet", { href }, label);
  return h("nav.buttons", button("#past", t("Past sales")), button("#close", t("Close the day")), await awaitedLink(till, signal));
}

export async function counter(till, _, signal) {
  async function charge({ amount, item }) {
    const { account } = till.day;
    if (account.removed) throw new Error(t("This device has been removed, and could not see the payment."));
    if (shut(account)) throw new Error(shut(account).why);
    const sale = await nextReference(till.network.shelf);
    orders.text(memoOf({ for: item, sale }));
    till.day.items.keep(sale, money.parse(amount), item.trim());
    go("sale", { amount: money.plain(money.parse(amount)), for: item.trim(), sale, ...till.day.place });
  }
  const amount = amountField();
  amount.querySelector("input").autofocus = true;
  return layout(
    till,
    signal,
    h("h2", t("New sale")),
    form(charge, amount, field(t("For (optional)"), { name: "item", maxlength: 60 }), h("button", t("Show the code"))),
    await otherScreens(till, signal),
  );
}

/** The square with a sale's link. It is drawn again when the link's era or time moves on. */
function saleCode(account, query, signal) {
  const current = () => `${location.origin}/wallet${link("pay", { ...requestOf(account.address, query), ...eraOf(account.region.clock) })}`;
  const element = qr(current(), t("Link that pays {amount}", { amount: money.format(money.parse(query.amount)) }));
  function draw() {
    const request = current();
    if (request === element.getAttribute("href")) return;
    element.setAttribute("href", request);
    element.replaceChildren(qrImage(request));
  }
  account.addEventListener("change", draw, { signal });
  poll(signal, 1000, async () => draw());
  return element;
}

export function sale(till, query, signal) {
  const { day } = till;
  const amount = money.parse(query.amount);
  const memo = memoOf(query);
  const code = saleCode(day.account, query, signal);
  const typed = canBeTyped(query) && h("p", h("small", `${t("Or type")} `), h("b.code.short", shortCode(day.account.address, amount, query.sale)));
  const shown = placeOf(query);
  day.reachBackTo(shown, signal);
  function unpaid() {
    const { account } = day;
    if (account.contact !== "live" || !day.whole || day.lacksFrom(shown) || account.mayLackAfter(0))
      return note("wait", t("The till cannot see payments just now. One made meanwhile will show here: do not ask for it again."));
    // The trustees make a forgotten payment good by a correction, which does not bear the sale's memo.
    if (day.mayBeCorrected(amount, shown))
      return note("wait", t("The trustees have credited this amount by a correction. It may be for this sale: ask before you charge again."));
    if ((account.summary.history ?? "") !== shown.history)
      return note("wait", t("The ledger has been restored since this code was made, and may have forgotten its payment. Ask before you charge again."));
    return h("p", shut(account) ? badge("bad", shut(account).word) : badge("wait", t("Waiting for payment")));
  }
  function state() {
    const { payments, kept, asOf } = day.standingOf({ memo, amount, began: shown });
    const inDoubt = payments.some((line) => day.mayBeTakenBack(line));
    const standing = { kept, asOf, inDoubt, mayBeCorrected: day.mayBeCorrected(amount, shown) };
    if (payments.length) return [settled({ ...day.leastRefunded(payments), memo }, standing), h("a.button", { href: "#" }, t("Next sale"))];
    const back = h("a.button.quiet", { href: "#" }, t("Back to the till"));
    if (day.account.removed) return [verdict("bad", t("Removed"), h("p", t("This device cannot see whether this sale is paid."))), back];
    return [
      figure(amount),
      h("p", memoText(memo)),
      !shut(day.account) && [code, typed],
      unpaid(),
      strayNote(day.strayPayment(amount, shown)),
      h(
        "p.aside",
        till.network.demo
          ? t("In the demo, click the code to pay it.")
          : t("Money from another island counts only once it has arrived."),
      ),
      awaitButton(till, query),
      back,
    ];
  }
  const { element, setWanted } = scanner(day.account, { amount, memos: [memo, bareMemo(query.sale)] }, signal);
  const status = live(h("div.stack.centred.sale", { role: "status" }), day, signal, state);
  let hadPayment = false;
  function keepUp() {
    const hasPayment = day.paymentsOf(memo, amount).length > 0;
    setWanted(!hasPayment && !day.account.removed && !shut(day.account));
    // On a phone the scanner is a screen's height further down.
    if (hasPayment && !hadPayment) status.scrollIntoView({ block: "nearest" });
    hadPayment = hasPayment;
  }
  day.addEventListener("change", keepUp, { signal });
  keepUp();
  return layout(till, signal, status, element);
}

/** @param {import("/lib/period.js").Line} [line] */
function strayNote(line) {
  if (!line) return undefined;
  const payer = line.name ? h("span", h("bdi", line.name), ` (${partyOf(line)})`) : partyOf(line);
  return note("wait", rich("{payer} paid this amount at {time}, without a sale's code. It may be for this sale: ask before you charge again.", { payer, time: clock(line.time) }));
}

/** A sale is paid while the stall has kept its price. */
function settled({ amount, memo, time, counterparty }, { kept, asOf, inDoubt, mayBeCorrected }) {
  const say = (tone, title, shown) =>
    verdict(tone, title, figure(shown), h("p", memoText(memo)), h("p.aside", dotted(clock(time), counterparty)));
  if (kept === undefined) return say("wait", t("Checking for refunds…"), amount);
  const dated = asOf && h("p.aside", t("As the ledger stood at {time}.", { time: clockToSecond(asOf) }));
  // What went back may have been the duplicate of a payment that a correction made good, and that bears no memo.
  if (kept < amount && mayBeCorrected)
    return [
      say("wait", t("May be paid by a correction"), amount),
      note("wait", t("{amount} has gone back, but the trustees have credited the price by a correction. It may be for this sale: ask before you charge again.", { amount: money.format(amount - kept) })),
    ];
  if (kept === 0) return [say("plain", t("Refunded"), amount), dated];
  if (inDoubt)
    return [
      say("wait", t("May have been taken back"), amount),
      note("wait", t("The trustees have since charged this account by a correction. It may be for this sale: ask them.")),
    ];
  if (kept < amount)
    return [say("plain", t("Partly refunded"), amount - kept), h("p", t("{amount} has been kept.", { amount: money.format(kept) })), dated];
  return [
    say("good", t("Paid"), amount),
    kept > amount &&
      note("wait", t("This code has been overpaid by {amount}. Refund that from today's list.", { amount: money.format(kept - amount) })),
  ];
}
