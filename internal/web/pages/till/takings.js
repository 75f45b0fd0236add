import { isFrozen } from "/lib/account.js";
import { h, live } from "/lib/dom.js";
import { memoOn } from "/lib/mistakes.js";
import * as money from "/lib/money.js";
import { orderForm } from "/lib/order-form.js";
import { amountField, badge, facts, figure, heading, memoText, note } from "/lib/parts.js";
import { lineAt, mostShown, refundOf } from "/lib/period.js";
import { link } from "/lib/router.js";
import { accountName, clock, day as dayName, dotted, inEnglish, moment, plural, t } from "/lib/words.js";
import { download } from "/till/csv.js";
import { readReport } from "/till/report.js";
import { partyOf } from "/till/trade.js";

/** @typedef {import("/lib/period.js").Line} Line */

const mayRefund = (account) => account.spends && !account.removed && !isFrozen(account.summary);

export function takings(day, signal) {
  return live(h("section.stack.takings"), day, signal, () => {
    if (!day.whole) return notAddedUp(day.account);
    const { sales, lateRefunds, refunds, totals } = day;
    const rows = tradeRows(day, { sales, lateRefunds, givenBack: (seq) => refunds.get(seq) ?? 0 });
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
      !sales.length && h("p.aside", t("No payments yet today.")),
      rows.length > 0 && h("ul.card.rows", rows),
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

/**
 * The newest rows of a period's list. A refund shows on its sale's row, or on one of its own if the sale is of an earlier period.
 *
 * @param {any} day
 * @param {{ sales: Line[], lateRefunds: Line[], givenBack: (seq: number) => number, isPast?: boolean }} period
 */
export function tradeRows(day, { sales, lateRefunds, givenBack, isPast }) {
  const lines = [...sales.slice(-mostShown), ...lateRefunds].sort((a, b) => b.seq - a.seq).slice(0, mostShown);
  return lines.map((line) => (day.isSale(line) ? saleRow(day, line, givenBack(line.seq), isPast) : refundRow(line, isPast)));
}

/** @param {Line} line @param {boolean} [isPast] */
const whenAndWho = (line, isPast) => h("small", dotted((isPast ? moment : clock)(line.time), partyOf(line)));

/** @param {Line} line @param {boolean} [isPast] */
function refundRow(line, isPast) {
  const title = line.amount < 0 ? t("Refund of an earlier sale") : t("A refund came back");
  return h(
    "li.row",
    h("span.what", h("b", title), line.memo && memoText(memoOn(line)), whenAndWho(line, isPast)),
    h("span.end", h("b.sum", money.signed(line.amount))),
  );
}

function saleRow(day, line, refunded, isPast) {
  const href = link("refund", { seq: line.seq, history: line.history ?? "", amount: !isPast && money.plain(line.amount - refunded) });
  return h(
    "li.row",
    h(
      "span.what",
      h(
        "b",
        memoText(day.items.memoOf(line) ?? t("Payment")),
        " ",
        refunded > 0 && badge("plain", t("{amount} refunded", { amount: money.digits(refunded) })),
      ),
      line.name && h("bdi", accountName(line.name, line.counterparty)),
      whenAndWho(line, isPast),
    ),
    h(
      "span.end",
      h("b.sum", money.digits(line.amount)),
      mayRefund(day.account) &&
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
    [inEnglish("Address"), partyOf(line)],
    [inEnglish("Was paid"), t("{amount}, {time}", { amount: money.format(line.amount), time: moment(line.time) })],
    [inEnglish("Memo"), till.day.items.memoOf(line)],
  ];
  async function compose(fields) {
    const amount = money.parse(fields.amount);
    return [
      account,
      await refundOf(account, line, pin, amount, line.memo),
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
