// The screens that follow an order, and an export, to their ends.

import { h, live, show } from "/lib/dom.js";
import * as money from "/lib/money.js";
import * as orders from "/lib/orders.js";
import { facts, figure, form, heading, note, verdict } from "/lib/parts.js";
import { link, replace } from "/lib/router.js";
import { poll } from "/lib/wait.js";
import { capital, moment, sentence } from "/lib/words.js";

/**
 * A form whose order has its id from the moment it is drawn. `compose` makes [account, body, about] of the fields, where
 * about is { title, done, amount, facts }, and may name an export to go on to. Back never returns to the form.
 */
export function orderForm({ outbox }, { id = visitID(), compose }, ...children) {
  if (outbox.get(id)) replace("order", { id }); // The page was reloaded just as the order was saved.
  async function give(fields) {
    const [account, body, about] = compose(fields);
    await outbox.give(account, id, body, about);
    replace("order", { id });
  }
  return form(give, ...children);
}

// The browser keeps this through a reload, and drops it on leaving the screen.
function visitID() {
  if (!history.state?.order) history.replaceState({ order: orders.newID() }, "");
  return history.state.order;
}

export function orderScreen({ outbox }, { id }, signal) {
  if (!outbox.get(id))
    throw new Error("This device has no record of that order. The account's history does, if it was made.");
  const { about } = outbox.get(id);
  const amount = () => about.amount && figure(about.amount);
  function outcome() {
    const { state, receipt, why, address } = outbox.get(id);
    if (state === "refused")
      return verdict("bad", "Refused", h("p", why), h("p", about.amount ? "Nothing was paid." : "Nothing changed."));
    if (state === "forgotten")
      return verdict(
        "plain",
        "Cannot be confirmed",
        amount(),
        h("p", "The island's ledger was restored from a backup. This may have gone through before, and cannot now."),
        h("p", h("b", "Ask whether it arrived before you do it again.")),
      );
    const sent = receipt?.export ?? about.export;
    if (state === "done" && sent) return replace("export", { address, id: sent });
    if (state === "done") return verdict("good", about.done, amount(), h("p.aside", moment(receipt.time)));
    if (!why) return verdict("wait", "Sending…", amount());
    return verdict(
      "wait",
      "Not confirmed yet",
      amount(),
      h("p", `${why} It may already have gone through.`),
      h(
        "p",
        h("b", "Do not do it again."),
        " It is saved on this device, which keeps asking. It can never happen twice.",
      ),
    );
  }
  return [
    heading(about.title),
    h("section.card.stack", live(h("div", { role: "status" }), outbox, signal, outcome), facts(...about.facts)),
    h("a.button.quiet", { href: "#" }, "Close"),
  ];
}

/** Reminds the member of orders that have no answer yet. */
export function undecided({ outbox }, signal) {
  const reminder = ({ id, about }) =>
    note(
      "wait",
      h("a", { href: link("order", { id }) }, about.title, about.amount && ` of ${money.format(about.amount)}`),
      " is not confirmed yet. Do not do it again.",
    );
  return live(h("div.stack", { role: "status" }), outbox, signal, () => outbox.undecided.map(reminder));
}

export async function exportScreen(app, { address, id }, signal) {
  const account = await app.account(address);
  // This screen opens on a receipt, so it must not need a second answer to say that the money has left.
  const status = h("div.stack", { role: "status" }, verdict("wait", "Sent", h("p", "Asking where it has got to…")));
  const actions = h("div.stack");
  poll(signal, 1000, async () => {
    const sent = await account.ask(`/exports/${encodeURIComponent(id)}`).catch((problem) => {
      if (["refused", "not_now"].includes(problem.answer)) show(status, note("wait", problem.message));
      throw problem;
    });
    show(
      status,
      journey(account, sent),
      facts(["To", sent.payee ?? `Your purse on ${capital(sent.region)}`], ["Memo", sent.memo], ["Reference", sent.id]),
    );
    show(actions, sent.state === "pending" && account.spends && cancelForm(app, account, sent));
    return Boolean(sent.settled);
  });
  return [heading("Between islands"), h("section.card", status), actions, h("a.button.quiet", { href: "#" }, "Close")];
}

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
      `${sentence(sent.words.replace("returned: ", ""))} The money is back in your balance.`,
    ],
  }[sent.held ? "held" : sent.state];
  const step = (state, text, detail) => h(`li.${state}`, h("b", text), h("small", detail));
  return [
    verdict(tone, title, figure(sent.amount)),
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

function cancelForm(app, account, sent) {
  const [, destination, index] = sent.id.split("-").map(Number);
  const about = { title: "Request to cancel", export: sent.id, facts: [["Reference", sent.id]] };
  const compose = () => [account, orders.cancel(destination, index), about];
  return h(
    "details.card",
    h("summary", "Ask to cancel"),
    orderForm(
      app,
      { compose },
      h(
        "p",
        `${capital(sent.region)} decides. If the request gets there first the money comes back, and otherwise the payment stands.`,
      ),
      h("button", "Send the request"),
    ),
  );
}
