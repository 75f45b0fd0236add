// @ts-check
// Bringing in the existing members. A node judges the file, as it does for the command line, so either can take up what the other began.

import { countersign, sendAll, Signer, submitFile } from "/console/spending.js";
import { fromBase64 } from "/lib/bytes.js";
import { consentForm } from "/lib/consent.js";
import { cell, saveCSV } from "/lib/csv.js";
import { h, show } from "/lib/dom.js";
import * as money from "/lib/money.js";
import { choice, facts, field, form, heading, note } from "/lib/parts.js";
import { count, inEnglish, plural, sentence, t, told } from "/lib/words.js";

/** @typedef {import("/console/sections.js").Console} Console */
/** @typedef {{ state: string, words: string, members: number, total: number }} Tally */
/** @typedef {{ number: string, name: string, address: string, balance: number, post?: string }} Letter */
/**
 * @typedef {{ titles: string[], members: number, total: number, states: Tally[], faults: string[], warnings: string[], obstacle?: string,
 *   generation: number, parts?: { id: string, body: string }[], drafts?: string[], letter?: string[], letters?: Letter[] }} Plan
 */

const mostBytes = 32 << 20; // as a node allows
const mostRemarks = 100;
const lettersAtOnce = 500; // a ream
// Accounts, then their cards, and once more for what another run did meanwhile.
const mostRounds = 3;

/** One file, and the steps that can be taken with it. Each returns the words for its success. */
class Run {
  progress = h("p", { role: "status" });

  /** @param {Console} app @param {Uint8Array} content */
  constructor({ network, keys }, content) {
    this.network = network;
    this.keys = keys;
    this.content = content;
  }

  /** @param {string} step @returns {Promise<Plan>} */
  async plan(step, key = this.keys.approver, number = "") {
    show(this.progress, t("Checking the rows…"));
    const plan = await submitFile(this.network, key, `/v1/rolls?${new URLSearchParams({ step, number })}`, this.content).finally(() => show(this.progress));
    if (plan.obstacle) throw new Error(sentence(plan.obstacle));
    return plan;
  }

  /** @template Item @param {any} key @param {Item[]} items @param {(item: Item) => Promise<Uint8Array>} bytesOf */
  async send(key, items, bytesOf) {
    const problems = await sendAll(this.network, key, items, bytesOf, (done) => show(this.progress, plural(items.length, "Sent {number} of {count} order…", "Sent {number} of {count} orders…", { number: count(done) })));
    show(this.progress);
    failOn(problems);
  }

  async open() {
    const key = this.keys.registrar;
    for (let round = 0; ; round++) {
      const { parts, generation } = await this.plan("open", key);
      if (!parts) return t("The accounts are open. Next, a treasurer funds them.");
      if (round === mostRounds) throw new Error(t("Another registrar seems to be running a different file. Agree on one, and run it again."));
      const signer = new Signer(this.network, key, generation);
      await this.send(key, parts, ({ id, body }) => signer.sign(id, fromBase64(body)));
    }
  }

  async fund() {
    const { parts, generation } = await this.plan("fund");
    if (!parts) return t("No open account is left to fund.");
    const drafts = parts.map(({ id, body }) => ({ id, draftID: id, body: fromBase64(body) }));
    failOn(await new Signer(this.network, this.keys.treasurer, generation).propose(drafts, "Opening balances"));
    return t("Proposed. Within seven days, another treasurer or a registrar approves them here, with her own copy of the file.");
  }

  async approve() {
    const key = this.keys.registrar ?? this.keys.treasurer;
    const { drafts } = await this.plan("approve", key);
    if (!drafts) return t("No opening balance awaits approval.");
    await this.send(key, drafts, (draft) => countersign(fromBase64(draft), key));
    return t("The balances are paid. Next, print the letters.");
  }
}

/** @param {Error[]} problems */
function failOn(problems) {
  if (problems.length) throw new Error(t("This was cut short. {reason} Try again: nobody is opened or funded twice.", { reason: problems[0].message }));
}

/** @param {Console} app @param {unknown} _ @param {AbortSignal} signal */
export function roll(app, _, signal) {
  const [review, printed] = [h("div.stack"), h("div.letters")];
  /** @param {{ file: File }} fields */
  async function choose({ file }) {
    review.replaceChildren();
    printed.replaceChildren();
    if (!file.size || file.size > mostBytes) throw new Error(file.size ? t("The file is larger than 32 MB.") : t("The file is empty."));
    await draw(new Run(app, new Uint8Array(await file.arrayBuffer())));
  }
  /** @param {Run} run @param {string} [success] */
  async function draw(run, success) {
    const plan = await run.plan("preview");
    const among = (/** @type {string} */ wanted) => (plan.faults.length ? undefined : plan.states.find(({ state }) => state === wanted));
    /** @param {string} state @param {unknown} key @param {string} label @param {string} consent @param {() => Promise<string>} act */
    function step(state, key, label, consent, act) {
      const tally = among(state);
      return tally && key && h("section.card", consentForm(async () => draw(run, await act()), { consent, signal }, h("button", t(label, { members: describe(tally) }))));
    }
    /** @param {Record<string, string>} fields */
    async function write({ number }) {
      printed.replaceChildren();
      show(printed, letters(await run.plan("letters", app.keys.approver, number.trim())));
    }
    review.replaceChildren(); // An earlier drawing's forms hold its file.
    show(
      review,
      h("div", { role: "status" }, success && note("good", success)),
      summary(plan),
      step("new", app.keys.registrar, inEnglish("Open {members}"), t("These are the members of {island}", { island: app.network.here.title }), () => run.open()),
      step("opened", app.keys.treasurer, inEnglish("Propose {members}"), t("The total agrees with the old books"), () => run.fund()),
      step("proposed", app.keys.approver, inEnglish("Approve {members}"), t("This is my own copy of the file, and its total agrees with the old books"), () => run.approve()),
      among("ready") && h("section.card", form(write, field(t("Member number (optional)"), { name: "number", class: "code" }, t("Give one to replace a lost letter.")), h("button.quiet", t("Show the letters")))),
      run.progress,
    );
  }
  const file = field(t("Spreadsheet, saved as CSV"), { type: "file", name: "file", required: true }, t("All the island's members, under a header: number, name, balance, and optionally phone and postal address."));
  const steps = t("A registrar opens the accounts, a treasurer proposes the balances, and a second officer approves them. Each chooses the file here, and can choose it again to go on.");
  return [h("div.stack.unprinted", heading(t("Bring in members")), h("section.card.stack", h("p", steps), form(choose, file, h("button.quiet", t("Preview the file")))), review), printed];
}

const describe = (/** @type {{ members: number, total: number }} */ { members, total }) => plural(members, "{count} member, {amount}", "{count} members, {amount}", { amount: money.format(total) });

/** @param {Plan} plan */
function summary(plan) {
  const remarks = plan.faults.concat(plan.warnings);
  const download = () => saveCSV("faults.csv", remarks.map((text) => cell(text)));
  return h(
    "section.card.stack",
    facts(...plan.states.map((tally) => [told(tally.words), describe(tally)]), [t("In all"), describe(plan)]),
    plan.titles.map((text) => h("p.aside", t("Taken for a title or header:"), " ", h("bdi", text))),
    plan.faults.length > 0 && note("bad", plural(plan.faults.length, "The file has {count} fault. No step can be taken until it has none.", "The file has {count} faults. No step can be taken until it has none.")),
    remarks.length > 0 && h("ul", remarks.slice(0, mostRemarks).map((text) => h("li", sentence(text)))),
    remarks.length > mostRemarks && h("button.quiet", { onclick: download }, t("Download all {number}", { number: count(remarks.length) })),
  );
}

/** @param {Plan} plan */
function letters({ letters: all = [], letter: paragraphs = [] }) {
  /** @param {Letter} letter */
  const page = ({ number, name, address, balance, post }) =>
    h(
      "article.card.stack.letter",
      h("address", h("bdi", name), "\n", h("bdi", post)),
      h("h2", t("Your account is ready")),
      facts([t("Member number"), number], [t("Account"), address], [t("Opening balance"), money.format(balance)]),
      paragraphs.map((text) => h("p", told(text))),
    );
  const pages = h("div");
  const turnTo = (/** @type {number} */ from) => pages.replaceChildren(...all.slice(from, from + lettersAtOnce).map(page));
  const starts = Array.from({ length: Math.ceil(all.length / lettersAtOnce) }, (_, i) => i * lettersAtOnce);
  const which = choice(plural(all.length, "{count} letter", "{count} letters"), "from", starts.map((from) => [from, t("{first} to {last}", { first: count(from + 1), last: count(Math.min(all.length, from + lettersAtOnce)) })]), 0);
  which.addEventListener("change", (/** @type {any} */ { target }) => turnTo(Number(target.value)));
  turnTo(0);
  return [h("section.card.stack.unprinted", which, h("button", { onclick: () => print() }, t("Print these"))), pages];
}
