// The screen that follows an order to its end. Nothing here is decided by a clock, by the lack of an answer, or by what
// the device remembers.

import { whyRemoved } from "/lib/device.js";
import { h, live } from "/lib/dom.js";
import { whileVisible } from "/lib/feed.js";
import * as money from "/lib/money.js";
import { facts, figure, form, heading, memoText, note, verdict } from "/lib/parts.js";
import { link, replace } from "/lib/router.js";
import { poll } from "/lib/wait.js";
import { clock, dot, moment, rich, t, told } from "/lib/words.js";

const askEvery = 2000;
// A receipt stays good unless the region is restored, which takes far longer than this.
const trustFor = 60 * 1000;

// Only a reload carries on with what the tab was sending. Any other page means that the member went away meanwhile.
if (performance.getEntriesByType("navigation")[0]?.type !== "reload") sessionStorage.removeItem("sending");

const failed = ({ state }) => ["refused", "declined", "lost"].includes(state);
const unheard = { current: false, paidBy: undefined, refunded: undefined };

/** What the ledger says of an order's ending, as long as its screen is in view. */
class Inquiry extends EventTarget {
  /** Whether the region has spoken of the order since the screen came into view. */
  current;
  /** For a sale that this order did not pay: { name, paid } of the account that did, false if none did, or else undefined. */
  paidBy;
  /** How much the payee has given back of an order that `mayBeRefunded`, once the region has said. */
  refunded;
  /** The account, if it turned the order away because this device has been removed from it. */
  removedFrom;
  #app;
  #id;
  #asking = false;
  #isNew;
  #checked = performance.now();

  constructor(app, id, isSending, signal) {
    super();
    this.#app = app;
    this.#id = id;
    this.current = app.outbox.get(id).state === "unknown";
    this.#isNew = isSending && this.current;
    whileVisible(signal, (shown) => {
      shown.addEventListener("abort", () => this.#learn(unheard));
      app.outbox.addEventListener("change", () => this.#ask(), { signal: shown });
      poll(shown, askEvery, () => this.#ask());
    });
  }

  /** Whether the order paid a sale before this screen opened. */
  get mayBeRefunded() {
    const { about, state, receipt } = this.#app.outbox.get(this.#id);
    return about.sale && state === "done" && (!this.#isNew || receipt.foreign);
  }

  async #ask() {
    if (this.#asking) return;
    this.#asking = true;
    const { outbox } = this.#app;
    const entry = () => outbox.get(this.#id);
    try {
      if (failed(entry())) await outbox.reread(this.#id);
      if (entry().code === "not_entitled") await this.#askWhyNotEntitled(entry());
      const isDue = !this.current || performance.now() > this.#checked + trustFor;
      const mayChange = ["done", "lost"].includes(entry().state);
      // A device that has been removed will never be told, and says below that it cannot see.
      if (mayChange && isDue) await outbox.recheck(this.#id).catch((problem) => (problem.code === "forbidden" && this.mayBeRefunded) || Promise.reject(problem));
      if (!mayChange || isDue) this.#checked = performance.now();
      if (this.mayBeRefunded && (isDue || this.refunded === undefined)) this.#learn({ refunded: await this.#app.refundsOf(entry()) });
      this.#learn({ current: true });
      // Another tab or device can pay the sale at any time, so that question is never settled.
      if (entry().about.sale && failed(entry())) this.#learn({ paidBy: await this.#app.whoPaid(entry()) });
    } catch (problem) {
      console.debug(problem);
      this.#learn(unheard);
    }
    this.#asking = false;
  }

  async #askWhyNotEntitled({ address }) {
    const account = await this.#app.account(address);
    await account.refresh().catch(console.debug);
    this.removedFrom = account.removed && account;
  }

  #learn(news) {
    // An answer that comes after the screen was hidden would be old by the time that it is read.
    Object.assign(this, document.hidden ? unheard : news);
    this.dispatchEvent(new Event("change"));
  }
}

const askForNewCode = () => h("p", t("Nothing was paid now. To pay again, ask for a new code."));

/** @param {number} paid @param {number} refunded */
const givenBack = (paid, refunded) =>
  verdict(
    "plain",
    refunded < paid ? t("Partly refunded") : t("Refunded"),
    figure(refunded),
    h("p", t("The shop has given this back, of the {amount} that you paid for this code.", { amount: money.format(paid) })),
    askForNewCode(),
  );

/** @param {string} payer */
const perhapsGivenBack = (payer) =>
  verdict("wait", t("Refunds not known"), h("p", payer ? t("{account} paid this code earlier.", { account: payer }) : t("You paid this code earlier."), " ", t("This device cannot see whether the shop has given that back.")), askForNewCode());

export function alreadyPaid({ name, paid }) {
  if (paid === "unchecked") return perhapsGivenBack(name);
  if (paid === "paid") return verdict("good", t("Already paid"), h("p", t("{account} has paid this code.", { account: name })));
  if (paid === "refunded") return verdict("plain", t("Refunded"), h("p", t("{account} paid this code, and the shop has given some or all of it back.", { account: name })), askForNewCode());
  return verdict(
    "wait",
    t("Already sent"),
    h("p", t("{account} has sent the money for this code. It does not count as paid until it arrives.", { account: name })),
    h("p", h("b", t("Do not pay it again."))),
  );
}

export function orderScreen(app, { id }, signal) {
  const { outbox } = app;
  if (!outbox.get(id))
    throw new Error(t("This device has no record of that order. The account's history does, if it was made."));
  // Only the form sets these. They outlast a reload, but no link, and no step back, can have an abandoned order sent.
  const isSending = history.state?.given && sessionStorage.getItem("sending") === id;
  if (isSending) outbox.send(id, signal);
  signal.addEventListener("abort", () => sessionStorage.removeItem("sending"));
  const { about, address } = outbox.get(id);
  const inquiry = new Inquiry(app, id, isSending, signal);
  function outcome() {
    const entry = outbox.get(id);
    if (entry.state === "unknown") return unconfirmed(entry, outbox.doing(id));
    if (entry.state === "done" && !inquiry.current) return remembered(entry);
    if (inquiry.mayBeRefunded && inquiry.refunded === undefined) return remembered(entry);
    if (!entry.seen && !document.hidden) outbox.markSeen(id).catch(console.warn);
    if (failed(entry) && inquiry.removedFrom)
      return verdict("bad", t("Not accepted"), h("p", whyRemoved(inquiry.removedFrom)), h("p", t("This try did nothing.")));
    if (about.sale && failed(entry) && inquiry.paidBy !== false)
      return inquiry.paidBy ? alreadyPaid(inquiry.paidBy) : notPaidHere(entry);
    if (inquiry.mayBeRefunded && inquiry.refunded === null) return perhapsGivenBack("");
    if (inquiry.mayBeRefunded && inquiry.refunded > 0) return givenBack(about.amount, inquiry.refunded);
    const sent = entry.state === "done" && (entry.receipt.export ?? about.export);
    return sent ? replace("export", { address, id: sent }) : endings[entry.state](entry);
  }
  const button = (label, press) => form(press, h("button.quiet", label));
  async function tryAgain() {
    if (outbox.get(id).state === "lost") await outbox.recheck(id);
    if (failed(outbox.get(id))) replace(...about.retry);
  }
  function choices() {
    const { state, why, notAfter, code, applied } = outbox.get(id);
    if (code === "not_entitled" && inquiry.removedFrom !== false) return undefined;
    if (failed({ state }))
      return about.retry && !inquiry.paidBy && button(t("Try again"), tryAgain);
    const stuck = state === "unknown" && why && notAfter && !applied && outbox.doing(id) !== "cancelling";
    return stuck && button(t("Call it off"), () => outbox.callOff(id));
  }
  const sources = [outbox, inquiry];
  return [
    heading(t(about.title)),
    h("section.card.stack", live(h("div", { role: "status" }), sources, signal, outcome), facts(...about.facts)),
    live(h("div.stack"), sources, signal, choices),
    button(t("Close"), () => replace("")),
  ];
}

const amountOf = ({ about }) => about.amount && figure(about.amount);
const nothingHappened = ({ about }) => h("p", about.amount ? t("Nothing was paid.") : t("Nothing changed."));

function reasonOf({ state, receipt, why }) {
  if (state === "lost") return t("It went through, but the island's ledger was then restored from a backup that lacks it.");
  if (receipt?.foreign) return t("An earlier try at this was refused, perhaps on another of your devices.");
  if (receipt?.refusal === "expired") return t("It was called off, or did not get there in time. It can never go through now.");
  if (receipt?.refusal === "over_daily_limit") return t("That is more than your daily limit has left. The wallet shows the limit under Safety.");
  return why ?? t("The ledger's reason is: {reason}.", { reason: told(receipt.refusal.replaceAll("_", " ")) });
}

const remembered = (entry) =>
  verdict(
    "wait",
    t("Not confirmed just now"),
    amountOf(entry),
    h("p", t("This device has a receipt from {time}, and is asking the island whether it stands.", { time: moment(entry.receipt.time) })),
    h("p", h("b", t("Do not do it again."))),
  );

const notPaidHere = (entry) =>
  verdict(
    "wait",
    t("This try did not pay"),
    h("p", reasonOf(entry)),
    h("p", t("It is not confirmed that no other tab or device of yours has paid this code.")),
    h("p", h("b", t("Look at the till before you pay any other way."))),
  );

const endings = {
  done: (entry) =>
    verdict(
      "good",
      entry.about.done && t(entry.about.done),
      amountOf(entry),
      h("p.aside", moment(entry.receipt.time)),
      entry.receipt.foreign && h("p", t("Another of your devices had already paid this code. It was not paid again.")),
    ),
  refused: (entry) =>
    entry.receipt.refusal === "expired"
      ? verdict("plain", t("Not made"), h("p", reasonOf(entry)), nothingHappened(entry))
      : verdict("bad", t("Refused"), h("p", reasonOf(entry)), nothingHappened(entry)),
  declined: (entry) => verdict("bad", t("Not accepted"), h("p", reasonOf(entry)), nothingHappened(entry)),
  lost: (entry) =>
    verdict(
      "plain",
      t("Undone by a restore"),
      amountOf(entry),
      h("p", reasonOf(entry)),
      h("p", h("b", t("Ask whether it was made good before you do it again."))),
    ),
  forgotten: (entry) =>
    verdict(
      "plain",
      t("Cannot be confirmed"),
      amountOf(entry),
      h("p", t("The island's ledger was restored from a backup. This may have gone through before, and cannot now.")),
      h("p", h("b", t("Ask whether it arrived before you do it again."))),
    ),
};

function unconfirmed(entry, doing) {
  if (entry.applied)
    return verdict(
      "wait",
      t("Not confirmed yet"),
      amountOf(entry),
      h("p", t("The island has applied it, but its backup may not have it yet, so a restore could undo it.")),
      h("p", h("b", `${t("Do not do it again.")} `), t("This device keeps asking.")),
    );
  if (!entry.why && doing === "sending") return verdict("wait", t("Sending…"), amountOf(entry));
  const next = {
    sending: entry.notAfter
      ? t("While this screen is open it keeps trying, until {time}. It can never happen twice.", { time: clock(entry.notAfter) })
      : t("It is saved on this device, which keeps trying. It can never happen twice."),
    asking: entry.about.until
      ? t("This device finds out when it next reaches the island.")
      : t("This device has stopped sending it, and keeps asking what became of it."),
    cancelling: t("This device is calling it off, and will say whether that was in time."),
  }[doing];
  return verdict(
    "wait",
    t("Not confirmed yet"),
    amountOf(entry),
    h("p", entry.why, " ", t("It may already have gone through.")),
    h("p", h("b", t("Do not do it again."), " "), next),
  );
}

/** Reminds the member of orders that have no answer yet, and of answers that came while they were not looking. */
export function reminders({ outbox }, signal) {
  const notMade = (order) => ["plain", rich("{order} was not made.", { order })];
  const news = {
    unknown: (order) => ["wait", rich("{order} is not confirmed yet. Do not do it again.", { order })],
    forgotten: (order) => ["wait", rich("{order} cannot be confirmed.", { order })],
    done: (order) => ["plain", rich("{order} has been accepted.", { order })],
    refused: notMade,
    declined: notMade,
    lost: (order) => ["wait", rich("{order} was undone by a restore.", { order })],
  };
  const isMemory = ({ id, state }) => state === "done" && !outbox.hasHeard(id);
  function newsOf(entry) {
    if (isMemory(entry)) return news.unknown;
    if (entry.about.sale && failed(entry)) return (order) => ["plain", rich("{order} was not made by that try. Open it to see whether another paid.", { order })];
    return news[entry.state];
  }
  function reminder(entry) {
    const { id, about } = entry;
    const title = about.amount ? t("{order} of {amount}", { order: t(about.title), amount: money.format(about.amount) }) : t(about.title);
    const [tone, words] = newsOf(entry)(h("a", { href: link("order", { id }) }, title));
    const { To: name, Address: address, Memo: memo } = Object.fromEntries(about.facts);
    const payee = about.payee && h("small.whose", rich("To {payee}", { payee: h("bdi", name ?? address) }), memo && [dot, memoText(memo)]);
    return note(tone, words, payee);
  }
  // Cargo may bring a removal just before the device that spreads it does.
  const wasNeedless = ({ about, receipt }) => about.spread && receipt?.refusal === "unknown_key";
  const unseen = () => outbox.entries.filter((entry) => !entry.seen && !wasNeedless(entry));
  poll(signal, askEvery, () => Promise.all(unseen().filter(isMemory).map(({ id }) => outbox.recheck(id))));
  return live(h("div.stack", { role: "status" }), outbox, signal, () => unseen().map(reminder));
}
