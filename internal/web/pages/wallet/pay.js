import { h } from "/lib/dom.js";
import * as money from "/lib/money.js";
import { orderForm } from "/lib/order-form.js";
import * as orders from "/lib/orders.js";
import { amountField, copyButton, facts, field, figure, form, heading, note, qr } from "/lib/parts.js";
import { link, replace } from "/lib/router.js";
import { findPayee, otherAccount } from "/wallet/payer.js";
import { earlierPayment, givenFor, payeeOf, rivalFor, saleDigest, saleID } from "/wallet/sale.js";

/** Asks for a payment's details. `from` names the region whose account should pay. */
export function pay(wallet, query) {
  async function review({ to, amount, memo }) {
    money.parse(amount);
    orders.text(memo);
    const { payee } = await findPayee(wallet, { to, from: query.from });
    replace("pay", { to: payee.address, amount, memo, from: query.from });
  }
  return [
    heading("Pay"),
    h(
      "section.card",
      form(
        review,
        field("To", {
          name: "to",
          class: "code",
          value: query.to,
          required: true,
          autocapitalize: "none",
          spellcheck: "false",
          placeholder: `${wallet.home.region.name}-1042-7kq2`,
        }),
        amountField(query.amount),
        field("Memo (optional)", { name: "memo", value: query.memo, maxlength: 140 }),
        h("button", "Review"),
      ),
    ),
    h("p.aside", "At a till, point your phone's camera at its code instead."),
  ];
}

/** Checks a payment with the region. Nothing in a link is believed: the payee's name comes from the ledger. */
export async function confirm(wallet, query, signal) {
  if (!query.to || !query.amount) return pay(wallet, query);
  const amount = money.parse(query.amount);
  const to = await wallet.network.find(query.to);
  const sale = query.sale ? await saleDigest(to, amount, query.memo, query.sale) : undefined;
  const given = sale && givenFor(wallet.outbox, sale);
  if (given) return replace("order", { id: given.id });

  // The screen waits for no other island. What one says later is shown when it comes.
  const screen = h("div.screen");
  let offered;
  async function offer({ account, payee }) {
    offered = account;
    const other = sale && (await otherAccount(wallet, account, to.region, sale));
    const warning =
      other?.isPurse && note("bad", `${other.name} has not said whether another device has paid this code.`);
    const content = await checkAndPay(wallet, query, signal, { account, payee, to, amount, sale, warning });
    screen.replaceChildren(...h("div", content).childNodes);
    other?.hasPaid.then((paid) => {
      if (offered !== account) return;
      if (paid) screen.replaceChildren(heading("Already paid"), note("good", `${other.name} has paid this code.`));
      if (paid === false && warning) warning.remove();
    });
  }
  function offerInstead(choice) {
    const agreed = screen.querySelector("form")?.elements.consent.checked;
    if (choice.account !== offered && !agreed) return offer(choice);
  }
  const choice = await findPayee(wallet, query);
  await offer(choice);
  choice.later?.then(offerInstead).catch(console.debug);
  return screen;
}

async function checkAndPay(wallet, query, signal, { account, payee, to, amount, sale, warning }) {
  const { outbox, home } = wallet;
  const { memo } = query;
  const abroad = to.region !== account.region;
  const body = orders.pay(to, amount, memo);
  const details = [
    ["To", payee.name],
    ["Address", payee.address],
    ["Memo", memo],
    ["From", wallet.describe(account.region)],
  ];
  const about = { title: "Payment", done: "Paid", amount, facts: details, sale, retry: ["pay", query] };
  const compose = () => [account, body, { ...about, payee: payeeOf(to) }];
  const id = sale ? await saleID(outbox, account, sale) : undefined;
  return [
    heading("Check and pay", sale ? "#" : link("new-payment", query)),
    h(
      "section.card",
      orderForm(
        wallet,
        { id, compose, consent: "I mean to pay this", rival: rivalFor(wallet, to, sale), signal },
        h("div.centred", figure(amount)),
        facts(...details),
        abroad &&
          note(
            "wait",
            `This goes to ${to.region.title} by the next link or boat, and is not paid until it arrives. The name cannot be checked from here.`,
          ),
        payee.name_withheld &&
          !payee.name &&
          note("wait", "You have looked up many names lately, so this one is not shown. Check the address with care."),
        warning,
        earlierPayment(outbox, to, signal),
        h("button", `Pay ${money.format(amount)}`),
      ),
    ),
    account !== home &&
      h(
        "a.button.quiet",
        { href: link("pay", { ...query, from: home.region.name }) },
        `Pay from ${home.region.title} instead`,
      ),
  ];
}

export function receive({ home }) {
  const code = qr(`${location.origin}/wallet${link("pay", { to: home.address })}`, "Link that pays this account");
  return [
    heading("Receive"),
    h(
      "section.card.stack.centred",
      code,
      h("p.code.large", home.address),
      copyButton("Copy the address", home.address),
    ),
    h("p.aside", "Anyone on any island can pay this address. It gives away nothing else."),
  ];
}
