import { sha256 } from "/lib/bytes.js";
import { h } from "/lib/dom.js";
import * as money from "/lib/money.js";
import * as orders from "/lib/orders.js";
import { amountField, copyButton, facts, field, figure, form, heading, note, qr } from "/lib/parts.js";
import { orderForm } from "/lib/progress.js";
import { link, replace } from "/lib/router.js";

/** Asks for a payment's details. `from` names the region whose account should pay. */
export function pay(wallet, query) {
  async function review({ to, amount, memo }) {
    money.parse(amount);
    orders.text(memo);
    const { payee } = await findPayee(wallet, to, query.from);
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
export async function confirm(wallet, query) {
  if (!query.to || !query.amount) return pay(wallet, query);
  const { memo, sale } = query;
  const amount = money.parse(query.amount);
  const id = sale ? await saleID(wallet, query) : undefined;
  if (wallet.outbox.get(id)) return replace("order", { id });

  const { account, payee, to } = await findPayee(wallet, query.to, query.from);
  const [body, abroad] = [orders.pay(to, amount, memo), to.region !== account.region];
  const source =
    account === wallet.home ? `Your account on ${account.region.title}` : `Your purse on ${account.region.title}`;
  const details = [
    ["To", payee.name],
    ["Address", payee.address],
    ["Memo", memo],
    ["From", source],
  ];
  const about = { title: "Payment", done: "Paid", amount, facts: details };
  return [
    heading("Check and pay", sale ? "#" : link("new-payment", query)),
    h(
      "section.card",
      orderForm(
        wallet,
        { id, compose: () => [account, body, about] },
        h("div.centred", figure(amount)),
        facts(...details),
        abroad &&
          note(
            "wait",
            `This goes to ${to.region.title} by the next link or boat, and is not paid until it arrives. The name cannot be checked from here.`,
          ),
        h("button", `Pay ${money.format(amount)}`),
      ),
    ),
    account !== wallet.home &&
      h(
        "a.button.quiet",
        { href: link("pay", { ...query, from: wallet.home.region.name }) },
        `Pay from ${wallet.home.region.title} instead`,
      ),
  ];
}

/** A till's code gives the same id however often it is scanned. Only a refusal, which paid nothing, frees another. */
async function saleID({ outbox }, { to, amount, memo, sale }) {
  for (let refusals = 0; ; refusals++) {
    const id = (await sha256(JSON.stringify(["islandline sale", to, amount, memo, sale, refusals]))).slice(0, 32);
    if (outbox.get(id)?.state !== "refused") return id;
  }
}

/** Chooses the account to pay from, by default a purse on the payee's island, and has its region check the address. */
async function findPayee(wallet, address, from) {
  const to = wallet.network.locate(address);
  const region = wallet.network.region(from) ?? to.region;
  const purse = wallet.purseRegions.includes(region) && (await wallet.purse(region).catch(() => undefined));
  const check = async (account) => {
    const payee = await account.region.ask(`/v1/payees/${address.trim()}`, { key: wallet.key });
    if (payee.state === "closed") throw new Error("That account is closed.");
    return { account, payee, to };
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
