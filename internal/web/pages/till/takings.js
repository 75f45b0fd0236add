import { cursor } from "/lib/account.js";
import { h, live } from "/lib/dom.js";
import * as money from "/lib/money.js";
import { orderForm } from "/lib/order-form.js";
import * as orders from "/lib/orders.js";
import { amountField, badge, facts, figure, heading, memoText, note } from "/lib/parts.js";
import { link } from "/lib/router.js";
import { clock, day as dayName, moment, plural } from "/lib/words.js";
import { download } from "/till/csv.js";

const mostShown = 200;

export function takings(day, signal) {
  return live(h("section.stack.takings"), day, signal, () => {
    if (!day.whole) return notAddedUp(day.account);
    const { sales, refunds, totals } = day;
    const mayRefund = day.account.spends && !day.account.removed && day.account.summary.state !== "frozen";
    const row = (line) => saleRow(line, refunds.get(line.seq) ?? 0, mayRefund);
    return [
      (day.account.contact !== "live" || day.account.isBehind) &&
        note("wait", "The newest payments may be missing from these figures."),
      totals.charged > 0 &&
        note("wait", `Corrections have charged ${money.format(totals.charged)} today. That may be for refunds, and is not in these figures.`),
      h(
        "div.sea",
        h("h2", `Takings, ${dayName(day.midnight)}`),
        figure(totals.net),
        h(
          "p.foot",
          h("span", `${plural(sales.length, "payment")}: ${money.digits(totals.taken)}`),
          h("span", `Refunded: ${money.digits(totals.refunded)}`),
        ),
      ),
      sales.length
        ? h("ul.card.rows", sales.slice(-mostShown).reverse().map(row))
        : h("p.aside", "No payments yet today."),
      sales.length > mostShown && h("p.aside", "Earlier payments are in the download."),
      h("button.quiet", { onclick: () => download(day) }, "Download today as CSV"),
    ];
  });
}

function notAddedUp({ removed, contact, region }) {
  if (removed) return h("p.aside", "This device can no longer see the takings.");
  if (contact === "unreachable") return note("wait", `The day cannot be added up until ${region.title} answers.`);
  return h("p.loading", "Adding up the day…");
}

function saleRow(line, refunded, mayRefund) {
  const href = link("refund", { seq: line.seq, history: line.history ?? "", amount: money.plain(line.amount - refunded) });
  return h(
    "li.row",
    h(
      "span.what",
      h(
        "b",
        memoText(line.memo ?? "Payment"),
        " ",
        refunded > 0 && badge("plain", `${money.digits(refunded)} refunded`),
      ),
      h("small", `${clock(line.time)} · ${line.counterparty}`),
    ),
    h(
      "span.end",
      h("b.sum", money.digits(line.amount)),
      mayRefund &&
        refunded < line.amount &&
        h("a", { href, "aria-label": `Refund ${money.format(line.amount)} paid at ${clock(line.time)}` }, "Refund"),
    ),
  );
}

export async function refund(till, query, signal) {
  const { account } = till.day;
  const next = { seq: Number(query.seq) + 1, history: query.history };
  const read = () => account.ask(`/history?${cursor("before", next)}&newest_first=true&limit=1`);
  const [page, pin] = await account.region.pin(read);
  const [line] = page.lines;
  if (line?.seq !== Number(query.seq)) throw new Error("The account has no such payment.");
  const details = [
    ["To", line.counterparty],
    ["Was paid", `${money.format(line.amount)}, ${moment(line.time)}`],
    ["Memo", line.memo],
  ];
  function compose(fields) {
    const amount = money.parse(fields.amount);
    return [
      account,
      orders.refund(line.seq, amount, line.memo),
      { title: "Refund", done: "Refunded", amount, facts: details, pin },
    ];
  }
  return [
    heading("Refund"),
    h(
      "section.card",
      orderForm(
        till,
        { compose, consent: "I mean to give this money back", signal },
        facts(...details),
        amountField(query.amount),
        h("button", "Give the refund"),
      ),
    ),
  ];
}
