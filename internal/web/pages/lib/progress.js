// The screen that follows an order to its end. Nothing here is decided by a clock, or by the lack of an answer.

import { h, live } from "/lib/dom.js";
import * as money from "/lib/money.js";
import { facts, figure, form, heading, note, verdict } from "/lib/parts.js";
import { link, replace } from "/lib/router.js";
import { clock, moment, sentence } from "/lib/words.js";

export function orderScreen({ outbox }, { id }, signal) {
  if (!outbox.get(id))
    throw new Error("This device has no record of that order. The account's history does, if it was made.");
  // Only the form sets these. They outlast a reload, but no link, and no step back, can have an abandoned order sent.
  if (history.state?.given && sessionStorage.getItem("sending") === id) outbox.send(id, signal);
  signal.addEventListener("abort", () => sessionStorage.removeItem("sending"));
  const { about, address } = outbox.get(id);
  function outcome() {
    const entry = outbox.get(id);
    if (entry.state === "unknown") return unconfirmed(entry, outbox.doing(id));
    if (!entry.seen) outbox.markSeen(id).catch(console.warn);
    const sent = entry.state === "done" && (entry.receipt.export ?? about.export);
    return sent ? replace("export", { address, id: sent }) : endings[entry.state](entry);
  }
  const button = (label, press) => form(press, h("button.quiet", label));
  function choices() {
    const { state, why, notAfter } = outbox.get(id);
    if (["refused", "declined"].includes(state))
      return about.retry && button("Try again", () => replace(...about.retry));
    const stuck = state === "unknown" && why && notAfter && outbox.doing(id) !== "cancelling";
    return stuck && button("Call it off", () => outbox.callOff(id));
  }
  return [
    heading(about.title),
    h("section.card.stack", live(h("div", { role: "status" }), outbox, signal, outcome), facts(...about.facts)),
    live(h("div.stack"), outbox, signal, choices),
    button("Close", () => replace("")),
  ];
}

const amountOf = ({ about }) => about.amount && figure(about.amount);
const nothingHappened = ({ about }) => h("p", about.amount ? "Nothing was paid." : "Nothing changed.");

const endings = {
  done: (entry) =>
    verdict(
      "good",
      entry.about.done,
      amountOf(entry),
      h("p.aside", moment(entry.receipt.time)),
      entry.receipt.foreign && h("p", "Another of your devices had already paid this code. It was not paid again."),
    ),
  refused(entry) {
    const { receipt, why } = entry;
    const reason = why ?? sentence(`the ledger's reason is: ${receipt.refusal.replaceAll("_", " ")}`);
    if (receipt.foreign && entry.about.sale && !entry.calledOff)
      return verdict(
        "wait",
        "Not paid by this device",
        h("p", "Another of your devices tried this code, and was refused. It may have paid it since."),
        h("p", h("b", "Try again before you pay any other way. "), "The code is never paid twice."),
      );
    if (receipt.refusal === "expired")
      return verdict(
        "plain",
        "Not made",
        h("p", "It was called off, or did not get there in time. It can never go through now."),
        nothingHappened(entry),
      );
    return verdict("bad", "Refused", h("p", reason), nothingHappened(entry));
  },
  declined: (entry) => verdict("bad", "Not accepted", h("p", entry.why), nothingHappened(entry)),
  forgotten: (entry) =>
    verdict(
      "plain",
      "Cannot be confirmed",
      amountOf(entry),
      h("p", "The island's ledger was restored from a backup. This may have gone through before, and cannot now."),
      h("p", h("b", "Ask whether it arrived before you do it again.")),
    ),
};

function unconfirmed(entry, doing) {
  if (!entry.why && doing === "sending") return verdict("wait", "Sending…", amountOf(entry));
  const next = {
    sending: entry.notAfter
      ? `While this screen is open it keeps trying, until ${clock(entry.notAfter)}. It can never happen twice.`
      : "It is saved on this device, which keeps trying. It can never happen twice.",
    asking: "This device has stopped sending it, and keeps asking what became of it.",
    cancelling: "This device is calling it off, and will say whether that was in time.",
  }[doing];
  return verdict(
    "wait",
    "Not confirmed yet",
    amountOf(entry),
    h("p", entry.why, " It may already have gone through."),
    h("p", h("b", "Do not do it again. "), next),
  );
}

/** Reminds the member of orders that have no answer yet, and of answers that came while they were not looking. */
export function reminders({ outbox }, signal) {
  const notMade = ["plain", " was not made."];
  const news = {
    unknown: ["wait", " is not confirmed yet. Do not do it again."],
    forgotten: ["wait", " cannot be confirmed."],
    done: ["plain", " has been accepted."],
    refused: notMade,
    declined: notMade,
  };
  function reminder({ id, about, state }) {
    const [tone, words] = news[state];
    const amount = about.amount && ` of ${money.format(about.amount)}`;
    return note(tone, h("a", { href: link("order", { id }) }, about.title, amount), words);
  }
  const unseen = () => outbox.entries.filter(({ seen }) => !seen);
  return live(h("div.stack", { role: "status" }), outbox, signal, () => unseen().map(reminder));
}
