// The screens that follow an export to its end.

import { h, show } from "/lib/dom.js";
import * as money from "/lib/money.js";
import { orderForm } from "/lib/order-form.js";
import * as orders from "/lib/orders.js";
import { facts, figure, heading, note, verdict } from "/lib/parts.js";
import { declined } from "/lib/region.js";
import { link } from "/lib/router.js";
import { poll } from "/lib/wait.js";
import { capital, moment, sentence } from "/lib/words.js";

export async function exportScreen(app, { address, id }, signal) {
  const account = await app.account(address);
  // A receipt shows that the money has left, without waiting for a second answer. A mere link shows nothing.
  const left = app.outbox.entries.some(({ receipt }) => receipt?.export === id);
  const asking = h("p", "Asking where it has got to…");
  let known = left && verdict("wait", "Sent");
  const status = h("div.stack", { role: "status" }, known, asking);
  const actions = h("div.stack");
  let state;
  poll(signal, 1000, async () => {
    const sent = await readExport(account, id).catch(async (problem) => {
      show(status, !declined(problem) && [known, !state && (await asLastSeen(account, id))], note("wait", problem.message));
      throw problem;
    });
    known = h("div.stack", journey(account, sent), particulars(sent));
    show(status, known);
    // The first screen must know as much, though the island may be out of reach by then.
    if (sent.state !== state) account.refresh().catch(console.debug);
    state = sent.state;
    const mayCancel = sent.state === "pending" && account.spends;
    const mayAskBack = sent.state === "imported" && sent.purpose === "payment" && !sent.about && account.spends && app.home && sent.payee !== app.home.address;
    show(
      actions,
      mayCancel && h("a.button.quiet", { href: link("cancel", { address, id }) }, "Ask to cancel"),
      mayAskBack && h("a.button.quiet", { href: link("ask-back", { address, party: sent.payee, amount: sent.amount, reference: id }) }, "Paid by mistake? Ask for it back"),
    );
    return Boolean(sent.settled);
  });
  return [heading("Between islands"), h("section.card", status), actions, h("a.button.quiet", { href: "#" }, "Close")];
}

export async function cancelScreen(app, { address, id }, signal) {
  const account = await app.account(address);
  const sent = await readExport(account, id);
  const [, destination, index] = sent.id.split("-").map(Number);
  const about = { title: "Request to cancel", export: sent.id, lasting: true, facts: [["Reference", sent.id]] };
  const compose = () => [account, orders.cancel(destination, index), about];
  return [
    heading("Ask to cancel", link("export", { address, id })),
    h(
      "section.card",
      orderForm(
        app,
        { compose, consent: "I want this money back", signal },
        h("div.centred", figure(sent.amount)),
        particulars(sent),
        h(
          "p",
          `${capital(sent.region)} decides. If the request gets there first the money comes back, and otherwise the payment stands.`,
        ),
        h("button", "Send the request"),
      ),
    ),
  ];
}

const readExport = (account, id) => account.ask(`/exports/${encodeURIComponent(id)}`);

/** What a wallet has saved of an export's line. @param {any} account @param {string} id */
async function asLastSeen({ recent }, id) {
  await recent?.loaded;
  const line = recent?.lines.findLast((line) => line.export === id);
  if (!line) return undefined;
  const sent = { id, memo: line.memo, region: line.counterparty.split("-")[0], payee: line.purpose === "load" ? undefined : line.counterparty };
  return [h("div.centred", figure(Math.abs(line.amount))), particulars(sent), line.kind === "returned" && note("plain", "This device last saw that it had come back.")];
}

const particulars = (sent) =>
  facts(["To", sent.payee ?? `Your purse on ${capital(sent.region)}`], ["Memo", sent.memo], ["Reference", sent.id]);

function journey(account, sent) {
  const there = capital(sent.region);
  const [tone, title, words] = {
    pending: ["wait", "On its way", `Waiting to hear from ${there}.`],
    held: [
      "wait",
      "Held up",
      `It reached ${there}, which has a cap on what it takes from here. Wait until there is room, or ask to cancel.`,
    ],
    cancelling: ["wait", "Asked to cancel", `It comes back unless it reached ${there} first.`],
    imported: ["good", "Arrived", `Credited on ${there}.`],
    refunded: [
      "plain",
      "Returned",
      `${sentence(sent.words.replace("returned: ", ""))} The money came back to your ${account.summary?.home ? "purse" : "account"}.`,
    ],
  }[sent.held ? "held" : sent.state];
  const step = (state, text, detail) => h(`li.${state}`, h("b", text), h("small", detail));
  return [
    verdict(tone, title, sent.about ? h("p", `Your request for the return of a payment of ${money.format(sent.about.amount)}. It costs ${money.format(sent.amount)}.`) : figure(sent.amount)),
    h(
      "ol.journey",
      step("past", `Left ${account.region.title}`, moment(sent.time)),
      sent.settled
        ? step("past", words, `Heard ${moment(sent.settled)}`)
        : step("now", words, "It cannot be lost, however long that takes."),
      !sent.settled && step("ahead", `${there} answers`, "Until then, it does not count as paid."),
    ),
  ];
}
