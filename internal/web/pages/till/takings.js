import { cursor } from "/lib/account.js";
import { h, live } from "/lib/dom.js";
import { t } from "/lib/language.js";
import * as money from "/lib/money.js";
import { orderForm } from "/lib/order-form.js";
import * as orders from "/lib/orders.js";
import { amountField, badge, facts, figure, heading, memoText, note } from "/lib/parts.js";
import { link } from "/lib/router.js";
import { clock, count, day as dayName, moment } from "/lib/words.js";
import { download } from "/till/csv.js";

const mostShown = 200;

export function takings(day, signal) {
  return live(h("section.stack.takings"), day, signal, () => {
    if (!day.whole) return h("p.loading", t`Adding up the day…`);
    const { sales, refunds, totals } = day;
    const taken = money.digits(totals.taken);
    const row = (line) => saleRow(line, refunds.get(line.seq) ?? 0, day.account.spends);
    return [
      (day.account.contact !== "live" || day.account.isBehind) &&
        note("wait", t`The newest payments may be missing from these figures.`),
      h(
        "div.sea",
        h("h2", t`Takings, ${dayName(day.midnight)}`),
        figure(totals.net),
        h(
          "p.foot",
          h("span", sales.length === 1 ? t`1 payment: ${taken}` : t`${count(sales.length)} payments: ${taken}`),
          h("span", t`Refunded: ${money.digits(totals.refunded)}`),
        ),
      ),
      sales.length
        ? h("ul.card.rows", sales.slice(-mostShown).reverse().map(row))
        : h("p.aside", t`No payments yet today.`),
      sales.length > mostShown && h("p.aside", t`Earlier payments are in the download.`),
      h("button.quiet", { onclick: () => download(day) }, t`Download today as CSV`),
    ];
  });
}

function saleRow(line, refunded, mayRefund) {
  const href = link("refund", {
    seq: line.seq,
    history: line.history ?? "",
    amount: money.plain(line.amount - refunded),
  });
  return h(
    "li.row",
    h(
      "span.what",
      h(
        "b",
        memoText(line.memo ?? t`Payment`),
        " ",
        refunded > 0 && badge("plain", t`${money.digits(refunded)} refunded`),
      ),
      h("small", `${clock(line.time)} · `, h("bdi", line.name ?? line.counterparty)),
    ),
    h(
      "span.end",
      h("b.sum", money.digits(line.amount)),
      mayRefund &&
        refunded < line.amount &&
        h("a", { href, "aria-label": t`Refund ${money.format(line.amount)} paid at ${clock(line.time)}` }, t`Refund`),
    ),
  );
}

export async function refund(till, query, signal) {
  const { account } = till.day;
  const next = { seq: Number(query.seq) + 1, history: query.history };
  const [line] = (await account.ask(`/history?${cursor("before", next)}&newest_first=true&limit=1`)).lines;
  if (line?.seq !== Number(query.seq)) throw new Error(t`The account has no such payment.`);
  const details = [
    [t`To`, line.name],
    [t`Address`, line.counterparty],
    [t`Was paid`, `${money.format(line.amount)}, ${moment(line.time)}`],
    [t`Memo`, line.memo],
  ];
  function compose(fields) {
    const amount = money.parse(fields.amount);
    return [
      account,
      orders.refund(line.seq, amount, line.memo),
      { title: t`Refund`, done: t`Refunded`, amount, facts: details },
    ];
  }
  return [
    heading(t`Refund`),
    h(
      "section.card",
      orderForm(
        till,
        { compose, consent: t`I mean to give this money back`, signal },
        facts(...details),
        amountField(query.amount),
        h("button", t`Give the refund`),
      ),
    ),
  ];
}
