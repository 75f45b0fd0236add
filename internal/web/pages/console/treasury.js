// @ts-check

import { mistakes } from "/console/mistakes.js";
import { reviewPayroll } from "/console/payroll.js";
import { openTreasury } from "/console/spending.js";
import { utf8 } from "/lib/bytes.js";
import { h, show } from "/lib/dom.js";
import * as money from "/lib/money.js";
import { amountField, facts, field, figure, form, heading } from "/lib/parts.js";
import { plural, t } from "/lib/words.js";

/** @param {import("/console/sections.js").Console} app @param {unknown} _ @param {AbortSignal} signal */
export async function treasury(app, _, signal) {
  const account = await openTreasury(app.network, app.keys.treasurer);
  const { balance, limit, pending_count: pending, pending_amount: onItsWay } = await account.ask("");
  const { requests, payments } = await mistakes(account, signal);
  const screen = h("div.screen");
  /** @param {import("/console/payroll.js").Source} source */
  const review = async (source) => show(screen, await reviewPayroll(app, source, signal));

  // One payment is a payroll of one row, so it is checked in the same way, and cannot be made twice.
  /** @param {Record<string, string>} fields */
  function payOne({ to, amount, memo }) {
    const cells = [to, money.plain(money.parse(amount)), memo].map((cell) => `"${cell.replaceAll('"', '""')}"`);
    return review({ title: memo, content: utf8(`address,amount,memo\n${cells}`), isTyped: true });
  }
  /** @param {{ file: File, period: string }} fields */
  const payFile = async ({ file, period }) => review({ title: file.name, content: new Uint8Array(await file.arrayBuffer()), period });

  show(
    screen,
    heading(t("Treasury")),
    h("section.sea", h("p", t("The treasury of {island}", { island: app.network.here.title })), figure(balance), h("p.foot", h("span.code", account.address))),
    h(
      "section.card",
      facts(
        [t("One officer alone may spend"), limit ? t("{amount} a day", { amount: money.format(limit.daily) }) : t("Any amount: the charter sets no limit")],
        [t("Left of that for now"), limit && money.format(limit.left)],
        [t("On its way to other islands"), pending > 0 && plural(pending, "{amount}, in {count} payment", "{amount}, in {count} payments", { amount: money.format(onItsWay) })],
      ),
    ),
    requests,
    h(
      "div.thirds",
      h(
        "section.card.stack",
        h("h2", t("A payroll")),
        form(
          payFile,
          field(t("Spreadsheet, saved as CSV"), { type: "file", name: "file", required: true }, t("Rows of address, amount and memo, for any islands. Choose one again to see what became of each row.")),
          field(t("Period (optional)"), { name: "period", placeholder: "2031-05" }, t("Added to each memo, so that one file can be paid once in each period.")),
          h("button", t("Preview the payroll")),
        ),
      ),
      h(
        "section.card.stack",
        h("h2", t("One payment")),
        form(payOne, field(t("To"), { name: "to", class: "code", required: true }), amountField(), field(t("Memo"), { name: "memo", required: true }), h("button", t("Review the payment"))),
      ),
    ),
    payments,
  );
  return screen;
}
