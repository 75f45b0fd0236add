// @ts-check

import { mistakes } from "/console/mistakes.js";
import { reviewPayroll } from "/console/payroll.js";
import { openTreasury } from "/console/spending.js";
import { plural } from "/console/words.js";
import { utf8 } from "/lib/bytes.js";
import { h, show } from "/lib/dom.js";
import * as money from "/lib/money.js";
import { amountField, facts, field, figure, form, heading } from "/lib/parts.js";

/** @param {import("/console/sections.js").Console} app @param {unknown} _ @param {AbortSignal} signal */
export async function treasury(app, _, signal) {
  const account = await openTreasury(app.network, app.keys.treasurer);
  const { balance, limit, pending_count: pending, pending_amount: onItsWay } = await account.ask("");
  const { requests, payments } = await mistakes(account, signal);
  const screen = h("div.screen");
  /** @param {import("/console/payroll.js").Source} source */
  const review = async (source) => show(screen, await reviewPayroll(app, source, signal));

  // One payment is a payroll of one row, so it is checked in the same way, and is not made twice unasked.
  /** @param {Record<string, string>} fields */
  function payOne({ to, amount, memo }) {
    const cells = [to, money.plain(money.parse(amount)), memo].map((cell) => `"${cell.replaceAll('"', '""')}"`);
    return review({ title: memo, content: utf8(`address,amount,memo\n${cells}`), isTyped: true });
  }
  /** @param {{ file: File, run: string, column: string }} fields */
  const payFile = async ({ file, run, column }) => review({ title: file.name, content: new Uint8Array(await file.arrayBuffer()), run, column });

  show(
    screen,
    heading("Treasury"),
    h("section.sea", h("p", `The treasury of ${app.network.here.title}`), figure(balance), h("p.foot", h("span.code", account.address))),
    h(
      "section.card",
      facts(
        ["One officer alone may spend", limit ? `${money.format(limit.daily)} a day` : "Any amount: the charter sets no limit"],
        ["Left of that for now", limit && money.format(limit.left)],
        ["On its way to other islands", pending > 0 && `${money.format(onItsWay)}, in ${plural(pending, "payment")}`],
      ),
    ),
    requests,
    h(
      "div.thirds",
      h(
        "section.card.stack",
        h("h2", "A payroll"),
        form(
          payFile,
          field("Spreadsheet, saved as CSV", { type: "file", name: "file", required: true }, "Rows of address, amount and memo, for any islands. Choose one again to see what became of each row."),
          field("Name of the run", { name: "run", required: true, placeholder: "wages 2031-05" }, "Under one name, each row is paid once. Give the same name to go on with a payroll."),
          field("Heading of the sums to pay", { name: "column", placeholder: "amount" }, "Needed only if the file has a header, and they are not headed “amount”."),
          h("button", "Preview the payroll"),
        ),
      ),
      h(
        "section.card.stack",
        h("h2", "One payment"),
        form(payOne, field("To", { name: "to", required: true }), amountField(), field("Memo", { name: "memo", required: true }), h("button", "Review the payment")),
      ),
    ),
    payments,
  );
  return screen;
}
