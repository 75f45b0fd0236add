// The screens that follow an export to its end.

import { h, show } from "/lib/dom.js";
import * as money from "/lib/money.js";
import { orderForm } from "/lib/order-form.js";
import * as orders from "/lib/orders.js";
import { facts, figure, heading, note, verdict } from "/lib/parts.js";
import { declined } from "/lib/region.js";
import { link } from "/lib/router.js";
import { poll } from "/lib/wait.js";
import { capital, inEnglish, moment, sentence, t } from "/lib/words.js";

export async function exportScreen(app, { address, id }, signal) {
  const account = await app.account(address);
  // A receipt shows that the money has left, without waiting for a second answer. A mere link shows nothing.
  const left = app.outbox.entries.some(({ receipt }) => receipt?.export === id);
  const asking = h("p", t("Asking where it has got to…"));
  let known = left && verdict("wait", t("Sent"));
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
      mayCancel && h("a.button.quiet", { href: link("cancel", { address, id }) }, t("Ask to cancel")),
      mayAskBack && h("a.button.quiet", { href: link("ask-back", { address, party: sent.payee, amount: sent.amount, reference: id }) }, t("Paid by mistake? Ask for it back")),
    );
    return Boolean(sent.settled);
  });
  return [heading(t("Between islands")), h("section.card", status), actions, h("a.button.quiet", { href: "#" }, t("Close"))];
}

export async function cancelScreen(app, { address, id }, signal) {
  const account = await app.account(address);
  const sent = await readExport(account, id);
  const [, destination, index] = sent.id.split("-").map(Number);
  const about = { title: inEnglish("Request to cancel"), export: sent.id, lasting: true, facts: [[inEnglish("Reference"), sent.id]] };
  // A purse that has been replaced takes no order, so its successor asks.
  const asker = (await app.knownPurse?.(account.region)) ?? account;
  const compose = () => [asker, orders.cancel(destination, index), about];
  return [
    heading(t("Ask to cancel"), link("export", { address, id })),
    h(
      "section.card",
      orderForm(
        app,
        { compose, consent: t("I want this money back"), signal },
        h("div.centred", figure(sent.amount)),
        particulars(sent),
        h(
          "p",
          t("{island} decides. If the request gets there first the money comes back, and otherwise the payment stands.", { island: capital(sent.region) }),
        ),
        h("button", t("Send the request")),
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
  return [h("div.centred", figure(Math.abs(line.amount))), particulars(sent), line.kind === "returned" && note("plain", t("This device last saw that it had come back."))];
}

const particulars = (sent) =>
  facts([t("To"), sent.payee ?? t("Your purse on {island}", { island: capital(sent.region) })], [t("Memo"), sent.memo], [t("Reference"), sent.id]);

function journey(account, sent) {
  const there = capital(sent.region);
  const [tone, title, words] = {
    pending: ["wait", t("On its way"), t("Waiting to hear from {island}.", { island: there })],
    held: [
      "wait",
      t("Held up"),
      t("It reached {island}, which has a cap on what it takes from here. Wait until there is room, or ask to cancel.", { island: there }),
    ],
    cancelling: ["wait", t("Asked to cancel"), t("It comes back unless it reached {island} first.", { island: there })],
    imported: ["good", t("Arrived"), t("Credited on {island}.", { island: there })],
    refunded: [
      "plain",
      t("Returned"),
      [sentence(sent.words.replace("returned: ", "")), " ", account.summary?.home ? t("The money came back to your purse.") : t("The money came back to your account.")],
    ],
  }[sent.held ? "held" : sent.state];
  const step = (state, text, detail) => h(`li.${state}`, h("b", text), h("small", detail));
  return [
    verdict(tone, title, sent.about ? h("p", t("Your request for the return of a payment of {amount}. It costs {other}.", { amount: money.format(sent.about.amount), other: money.format(sent.amount) })) : figure(sent.amount)),
    h(
      "ol.journey",
      step("past", t("Left {island}", { island: account.region.title }), moment(sent.time)),
      sent.settled
        ? step("past", words, t("Heard {time}", { time: moment(sent.settled) }))
        : step("now", words, t("It cannot be lost, however long that takes.")),
      !sent.settled && step("ahead", t("{island} answers", { island: there }), t("Until then, it does not count as paid.")),
    ),
  ];
}
