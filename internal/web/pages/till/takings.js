import { h, live } from "/lib/dom.js";
import * as money from "/lib/money.js";
import { orderForm } from "/lib/order-form.js";
import * as orders from "/lib/orders.js";
import { amountField, badge, facts, figure, heading, memoText, note } from "/lib/parts.js";
import { lineAt, mostShown } from "/lib/period.js";
import { link } from "/lib/router.js";
import { accountName, clock, day as dayName, dotted, inEnglish, moment, plural, t } from "/lib/words.js";
import { download } from "/till/csv.js";
import { readReport } from "/till/report.js";

export const mayRefund = (account) => account.spends && !account.removed && account.summary?.state !== "frozen";

export function takings(day, signal) {
  return live(h("section.stack.takings"), day, signal, () => {
    if (!day.whole) return notAddedUp(day.account);
    const { sales, refunds, totals } = day;
    const row = (line) => saleRow(line, refunds.get(line.seq) ?? 0, mayRefund(day.account));
    return [
      (day.account.contact !== "live" || day.account.isBehind) &&
        note("wait", t("The newest payments may be missing from these figures.")),
      totals.charged > 0 &&
        note("wait", t("Corrections have charged {amount} today. That may be for refunds, and is not in these figures.", { amount: money.format(totals.charged) })),
      h(
        "div.sea",
        h("h2", t("Takings, {day}", { day: dayName(day.midnight) })),
        figure(totals.net),
        h(
          "p.foot",
          h("span", plural(sales.length, "{count} payment: {amount}", "{count} payments: {amount}", { amount: money.digits(totals.taken) })),
          h("span", t("Refunded: {amount}", { amount: money.digits(totals.refunded) })),
        ),
      ),
      sales.length
        ? h("ul.card.rows", sales.slice(-mostShown).reverse().map(row))
        : h("p.aside", t("No payments yet today.")),
      sales.length > mostShown && h("p.aside", t("Earlier payments are under Past sales, and in the download.")),
      h("button.quiet", { onclick: () => download(day) }, t("Download today as CSV")),
    ];
  });
}

function notAddedUp({ removed, contact, region }) {
  if (removed) return h("p.aside", t("This device can no longer see the takings."));
  if (contact === "unreachable") return note("wait", t("The day cannot be added up until {island} answers.", { island: region.title }));
  return h("p.loading", t("Adding up the day…"));
}

/** A later day may have refunded more, so the refund's screen finds what is left. */
export const pastSaleRow = (line, refunded, mayRefund) => saleRow(line, refunded, mayRefund, true);

function saleRow(line, refunded, mayRefund, isPast) {
  const href = link("refund", { seq: line.seq, history: line.history ?? "", amount: !isPast && money.plain(line.amount - refunded) });
  return h(
    "li.row",
    h(
      "span.what",
      h(
        "b",
        memoText(line.memo ?? t("Payment")),
        " ",
        refunded > 0 && badge("plain", t("{amount} refunded", { amount: money.digits(refunded) })),
      ),
      line.name && h("bdi", accountName(line.name, line.counterparty)),
      h("small", dotted((isPast ? moment : clock)(line.time), line.counterparty)),
    ),
    h(
      "span.end",
      h("b.sum", money.digits(line.amount)),
      mayRefund &&
        refunded < line.amount &&
        h("a", { href, "aria-label": t("Refund {amount} paid at {time}", { amount: money.format(line.amount), time: clock(line.time) }) }, t("Refund")),
    ),
  );
}

export async function refund(till, query, signal) {
  const { account } = till.day;
  const [line, pin] = await account.region.pin(() => lineAt(account, query));
  const since = !query.amount && (await readReport(till.day, { after: line.seq, history: line.history }, signal));
  const left = since?.whole ? line.amount - since.givenBack(line.seq) : undefined;
  if (left === 0) return [heading(t("Refund")), note("plain", t("All of that sale has been refunded."))];
  const details = [
    [inEnglish("To"), accountName(line.name, line.counterparty)],
    [inEnglish("Address"), line.counterparty],
    [inEnglish("Was paid"), t("{amount}, {time}", { amount: money.format(line.amount), time: moment(line.time) })],
    [inEnglish("Memo"), line.memo],
  ];
  function compose(fields) {
    const amount = money.parse(fields.amount);
    return [
      account,
      orders.refund(line.seq, amount, line.memo),
      { title: inEnglish("Refund"), done: inEnglish("Refunded"), amount, facts: details, pin },
    ];
  }
  return [
    heading(t("Refund")),
    h(
      "section.card",
      orderForm(
        till,
        { compose, consent: t("I mean to give this money back"), signal },
        facts(...details, [t("Left to refund"), left && money.format(left)]),
        amountField(left ? money.plain(left) : query.amount),
        h("button", t("Give the refund")),
      ),
    ),
  ];
}
