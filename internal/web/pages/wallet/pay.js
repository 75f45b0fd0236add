import { h } from "/lib/dom.js";
import * as money from "/lib/money.js";
import { orderForm } from "/lib/order-form.js";
import * as orders from "/lib/orders.js";
import { amountField, copyButton, facts, field, figure, form, heading, note, qr } from "/lib/parts.js";
import { link, replace } from "/lib/router.js";
import { sleep } from "/lib/wait.js";
import { givenFor, hasPaid, saleDigest, saleID } from "/wallet/sale.js";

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

/** Where a link to pay lands. Nothing in a link is believed: the payee's name comes from the ledger. */
export async function confirm(wallet, query, signal) {
  if (!query.to || !query.amount) return pay(wallet, query);
  const { outbox, home } = wallet;
  const { memo } = query;
  const amount = money.parse(query.amount);
  const to = wallet.network.locate(query.to);
  const sale = query.sale && (await saleDigest(to, amount, memo, query.sale));
  const given = sale && givenFor(outbox, sale);
  if (given) return replace("order", { id: given.id });

  const { account, payee } = await findPayee(wallet, query);
  const abroad = to.region !== account.region;
  const paidByPurse = sale && abroad && (await askPurse(wallet, to.region, sale));
  if (paidByPurse === "yes")
    return [heading("Already paid"), note("good", `Your purse on ${to.region.title} has paid this code.`)];

  const body = orders.pay(to, amount, memo);
  const details = [
    ["To", payee.name],
    ["Address", payee.address],
    ["Memo", memo],
    ["From", `Your ${account === home ? "account" : "purse"} on ${account.region.title}`],
  ];
  const about = { title: "Payment", done: "Paid", amount, facts: details, sale, retry: ["pay", query] };
  const id = sale ? await saleID(outbox, account, sale) : undefined;
  return [
    heading("Check and pay", sale ? "#" : link("new-payment", query)),
    h(
      "section.card",
      orderForm(
        wallet,
        { id, compose: () => [account, body, about], consent: "I mean to pay this", signal },
        h("div.centred", figure(amount)),
        facts(...details),
        abroad &&
          note(
            "wait",
            `This goes to ${to.region.title} by the next link or boat, and is not paid until it arrives. The name cannot be checked from here.`,
          ),
        paidByPurse === "unknown" &&
          note("bad", `Your purse on ${to.region.title} cannot be asked whether another device has paid this code.`),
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

/**
 * A purse and its home are in two ledgers, and no rule on ids spans both. So before a sale is paid from afar, the purse
 * on its island is asked whether it has paid: "yes", "no", or "unknown" if it does not soon say.
 */
async function askPurse(wallet, region, sale) {
  async function ask() {
    const sentAhead = () => wallet.purseRegions.includes(region);
    if (!sentAhead()) await wallet.home.refresh(); // Another device may have loaded one.
    return sentAhead() && (await hasPaid(await wallet.purse(region), sale)) ? "yes" : "no";
  }
  return Promise.race([ask().catch(() => "unknown"), sleep(3000).then(() => "unknown")]);
}

/** Chooses the account to pay from, by default a purse on the payee's island, and has its region check the address. */
async function findPayee(wallet, { to, from, sale }) {
  const region = wallet.network.region(from) ?? wallet.network.locate(to).region;
  // All of a member's devices must choose the same account for a sale, or its id could not stop a second payment.
  const purse = (sale || wallet.purseRegions.includes(region)) && (await wallet.discoverPurse(region));
  const check = async (account) => {
    const payee = await account.region.ask(`/v1/payees/${to.trim()}`, { key: wallet.key });
    if (payee.state === "closed") throw new Error("That account is closed.");
    if (payee.address === account.address)
      throw new Error("That is your own account, so paying it would move nothing.");
    return { account, payee };
  };
  if (!purse) return check(wallet.home);
  return check(purse).catch((problem) =>
    from || problem.answer !== "unknown" ? Promise.reject(problem) : check(wallet.home),
  );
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
