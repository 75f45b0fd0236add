import { h, show } from "/lib/dom.js";
import * as money from "/lib/money.js";
import { orderForm } from "/lib/order-form.js";
import * as orders from "/lib/orders.js";
import { amountField, copyButton, facts, field, figure, form, heading, note, qr } from "/lib/parts.js";
import { alreadyPaid } from "/lib/progress.js";
import { link, replace } from "/lib/router.js";
import { saleDigest } from "/lib/sale-digest.js";
import { bareMemo, memoToPay, readShortCode } from "/lib/short-code.js";
import { poll, sleep } from "/lib/wait.js";
import { accountName, inEnglish, t } from "/lib/words.js";
import { findPayee, otherAccount } from "/wallet/payer.js";
import { removedScreen, unlessRemoved } from "/wallet/rights.js";
import { earlierPayment, givenFor, payeeOf, returnedFor, saleID } from "/wallet/sale.js";

// When the member's other island is near, this saves showing a form only to take it away.
const nearby = 500;

/** A purse may still take a key that home has removed. */
export const newPayment = (wallet, query, signal) => (query.from ? pay : unlessRemoved(pay))(wallet, query, signal);

/** Asks for a payment's details. `from` names the region whose account should pay. */
function pay(wallet, query) {
  async function review({ to, amount, memo }) {
    const typed = readShortCode(to, money.parse(amount));
    if (typed) return replace("pay", { to: typed.address, amount, memo: bareMemo(typed.sale), sale: typed.sale });
    orders.text(memo);
    const { payee } = await findPayee(wallet, { to, amount, from: query.from });
    replace("pay", { to: payee.address, amount, memo, from: query.from });
  }
  return [
    heading(t("Pay")),
    h(
      "section.card",
      form(
        review,
        field(t("To"), {
          name: "to",
          class: "code",
          value: query.to,
          required: true,
          autocapitalize: "none",
          spellcheck: "false",
          placeholder: `${wallet.home.region.name}-1042-7kq2`,
        }, t("An address, or the code under a till's square.")),
        amountField(query.amount),
        field(t("Memo (optional)"), { name: "memo", value: query.memo, maxlength: 140 }),
        h("button", t("Review")),
      ),
    ),
    h("div.buttons", h("a.button.quiet", { href: "#scan" }, t("Scan a code")), h("a.button.quiet", { href: "#contacts" }, t("Choose a contact"))),
  ];
}

/** Checks a payment with the region. Nothing in a link is believed: the payee's name comes from the ledger. */
export async function confirm(wallet, query, signal) {
  if (!query.to || !query.amount) return newPayment(wallet, query, signal);
  const amount = money.parse(query.amount);
  const to = await wallet.network.find(query.to);
  const sale = query.sale ? await saleDigest(to, amount, query.memo, query.sale) : undefined;
  const returned = sale && (await returnedFor(wallet, sale).catch(console.debug));
  const given = sale && givenFor({ entries: await wallet.outbox.savedFor(sale) }, sale, returned);
  if (given) await wallet.outbox.reread(given.id); // It may be another tab's.
  if (signal.aborted) return undefined;
  if (given) return replace("order", { id: given.id });

  // The screen waits for no other island. What one says later is shown when it comes.
  const screen = h("div.screen");
  let offered;
  async function offer({ account, payee, passedOver }) {
    offered = account;
    let paid = false;
    function showAnswer(other) {
      const cameBack = paid && !other.paid;
      paid ||= Boolean(other.paid);
      if (offered !== account || signal.aborted) return;
      if (cameBack) replace("pay", query);
      else if (paid) show(screen, heading(t("Payment")), h("section.card", alreadyPaid(other)));
    }
    // A member is told a local payee's name, so a scan that gets one need ask nothing more.
    const asked = (account.removed || !payee.name) && account.refresh().catch(console.debug);
    const twin = sale && (await watchOtherAccount(wallet, { account, to, sale }, signal, showAnswer));
    const content = checkAndPay(wallet, query, signal, { account, payee, to, amount, sale, twin, returned, passedOver });
    if (offered === account && !paid) keepingPin(screen, () => screen.replaceChildren(...h("div", content).childNodes));
    if (asked) asked.then(() => account.removed && offered === account && show(screen, removedScreen(wallet, account)));
  }
  function offerInstead(choice) {
    const agreed = screen.querySelector("form")?.elements.consent.checked;
    if ((choice.account !== offered || choice.passedOver) && !agreed) return offer(choice);
  }
  let choice = await findPayee(wallet, query);
  // The account whose money came back has used its id for the sale, so only a purse can pay.
  if (returned && choice.later) choice = await choice.later;
  if (signal.aborted) return undefined;
  if (choice.account.address === returned?.address)
    return replace("export", { address: returned.address, id: returned.export });
  await offer(choice);
  choice.later?.then(offerInstead).catch(console.debug);
  return screen;
}

/** The other island may answer while the member is typing her PIN. She must tick the new form, but need not type it again. */
function keepingPin(screen, redraw) {
  const before = screen.querySelector(".pin");
  const isTyping = before === document.activeElement;
  redraw();
  const after = screen.querySelector(".pin");
  if (!before || !after) return;
  after.value = before.value;
  if (isTyping) after.focus();
}

/**
 * Asks whether the member's other account has paid a sale, and calls `onAnswer` with { name, paid }. The `warning` says when
 * it is silent. `mustBeUnpaid` asks again, and throws unless the account says no or the member had been warned.
 *
 * Two devices may press together. So each chooses its own id, and only then forestalls the other account: whichever chose
 * first, the other uses that id up, or finds it paid. Home's first id forestalls nothing, since a purse can never overlook it.
 * So of two first tries exactly one is paid.
 */
async function watchOtherAccount(wallet, { account, to, sale }, signal, onAnswer) {
  const warning = h("div.stack", { role: "status" });
  const find = () => otherAccount(wallet, account, to.region, sale);
  function warnOf({ isPurse, name }) {
    const home = wallet.home.region.title;
    if (isPurse) show(warning, note("bad", t("{account} has not said whether another device has paid this code.", { account: name })));
    else show(warning, note("wait", t("{home} has not said whether another device has paid this code from home.", { home })));
  }
  // An island that is read-only can say no and yet not be forestalled. Its warning must stay, or nothing could be paid.
  let forestallFailed = false;
  function hear(other, paid) {
    if (paid !== undefined) onAnswer({ name: other.name, paid });
    if (paid === false && !forestallFailed) show(warning);
    return paid;
  }
  function keepAsking(other) {
    warnOf(other);
    return poll(signal, 2000, async () => ["paid", "refunded", "unchecked", false].includes(hear(other, await other.ask())));
  }
  async function mustBeUnpaid(underFirstID) {
    if (warning.hasChildNodes()) return;
    const other = await find();
    if (!other) return;
    const mustForestall = !(other.isPurse && underFirstID);
    const paid = hear(other, await (mustForestall ? other.forestall() : other.ask()));
    if (paid === false) return;
    forestallFailed = mustForestall && paid === undefined;
    if (paid !== "paid") keepAsking(other);
    throw new Error(t("Nothing has been sent. Read the warning, and press again if you still mean to pay."));
  }
  const other = await find();
  if (other) await Promise.race([keepAsking(other), sleep(nearby)]);
  return { warning, mustBeUnpaid };
}

function checkAndPay(wallet, query, signal, { account, payee, to, amount, sale, twin, returned, passedOver }) {
  const { outbox, home } = wallet;
  const memo = memoToPay(query);
  const abroad = to.region !== account.region;
  const body = orders.pay(to, amount, memo);
  const known = account.balance(outbox);
  const details = [
    [inEnglish("To"), accountName(payee.name, payee.address)],
    [inEnglish("Your contact"), wallet.names.contact(payee.address)],
    [inEnglish("Address"), payee.address],
    [inEnglish("Memo"), memo],
    [inEnglish("From"), wallet.describe(account.region)],
  ];
  const about = { title: inEnglish("Payment"), done: inEnglish("Paid"), amount, facts: details, payee: payeeOf(to), retry: ["pay", query] };
  // The screen may have been open for long, so all that decides whether the sale is paid is looked at afresh.
  async function compose() {
    if (!sale) return [account, body, about];
    const entries = await outbox.savedFor(sale);
    const { id, isFirst, pin } = await saleID(account, sale, entries.length > 0);
    if (!givenFor({ entries }, sale, returned)) await twin.mustBeUnpaid(isFirst);
    return [account, body, { ...about, sale, region: to.region.id, pin, despite: returned?.id }, id];
  }
  return [
    heading(t("Check and pay"), sale ? "#" : link("new-payment", query)),
    h(
      "section.card",
      orderForm(
        wallet,
        { compose, consent: t("I mean to pay this"), signal },
        h("div.centred", figure(amount)),
        facts(...details, [t("Last known balance"), known && money.format(known.balance)]),
        passedOver && note("plain", passedOver),
        abroad &&
          note(
            "wait",
            t("This goes to {island} by the next link or boat, and is not paid until it arrives. The name cannot be checked from here.", { island: to.region.title }),
          ),
        payee.name_withheld &&
          !payee.name &&
          note("wait", t("You have looked up many names lately, so this one is not shown. Check the address with care.")),
        twin?.warning,
        earlierPayment(wallet, to, returned, signal),
        h("button", t("Pay {amount}", { amount: money.format(amount) })),
      ),
    ),
    account !== home &&
      !returned &&
      h(
        "a.button.quiet",
        { href: link("pay", { ...query, from: home.region.name }) },
        t("Pay from {home} instead", { home: home.region.title }),
      ),
  ];
}

export function receive({ home }) {
  if (home.summary?.state === "closed") return [heading(t("Receive")), note("bad", t("This account is closed, so nobody can pay it."))];
  const code = qr(`${location.origin}/wallet${link("pay", { to: home.address })}`, t("Link that pays this account"));
  return [
    heading(t("Receive")),
    h(
      "section.card.stack.centred",
      code,
      h("p.code.large", home.address),
      copyButton(t("Copy the address"), home.address),
    ),
    h("p.aside", t("Anyone on any island can pay this address. Members on {home} who have it can see your name.", { home: home.region.title })),
  ];
}
