// @ts-check
// Bringing in the existing members. A node judges the file, as it does for the command line, so either can take up what the other began.

import { letters } from "/console/roll-letters.js";
import { countersign, newPart, sendAll, Signer } from "/console/spending.js";
import { plural } from "/console/words.js";
import { fromBase64 } from "/lib/bytes.js";
import { consentForm } from "/lib/consent.js";
import { cell, saveCSV } from "/lib/csv.js";
import { h, show } from "/lib/dom.js";
import * as money from "/lib/money.js";
import { newID } from "/lib/orders.js";
import { facts, field, form, heading, note } from "/lib/parts.js";
import { count, sentence } from "/lib/words.js";

/** @typedef {import("/console/sections.js").Console} Console */
/** @typedef {{ state: string, words: string, members: number, total: number }} Tally */
/** @typedef {{ number: string, name: string, phone?: string, address?: string, state: string }} Row */
/**
 * @typedef {{ titles: string[], members: number, total: number, states: Tally[], faults: string[], warnings: string[], overdrawn: string[], owed: number, obstacle?: string,
 *   cards?: number, left_out?: string[],
 *   generation: number, parts?: string[], drafts?: string[], letter?: string[], letters?: import("/console/roll-letters.js").Letter[], rows?: Row[] }} Plan
 */

const mostBytes = 32 << 20; // as a node allows
const patience = 2 * 60 * 1000; // likewise
const mostRemarks = 100;
// One for accounts and one for their cards, and as many again for each of two other desks.
const mostRounds = 6;
// Another desk got there first, and the next round will see that.
const overtaken = ["already_member", "account_closed"];

/** One file, and the steps that can be taken with it. Each returns the words for its success. */
class Run {
  /** @param {Console} app @param {Uint8Array} content @param {Element} progress */
  constructor({ network, keys }, content, progress) {
    this.progress = progress;
    this.network = network;
    this.keys = keys;
    this.content = content;
    /** @type {string[]} the rows that the latest plan passes over */
    this.leftOut = [];
  }

  /** @param {string} step @returns {Promise<Plan>} */
  async plan(step, key = this.keys.approver, number = "") {
    show(this.progress, "Checking the rows…");
    const plan = await this.network.here.askInTurn(`/v1/rolls?${new URLSearchParams({ step, number })}`, { key, body: this.content, within: patience }).finally(() => show(this.progress));
    if (plan.obstacle) throw new Error(sentence(plan.obstacle));
    this.leftOut = plan.left_out ?? [];
    return plan;
  }

  /**
   * Sends an order for each item, in turn.
   *
   * @param {any} key @param {string[]} items in base 64
   * @param {(item: Uint8Array, at: number) => Promise<Uint8Array>} bytesOf
   */
  async send(key, items, bytesOf) {
    for (const [at, item] of items.entries()) {
      show(this.progress, `Sent ${count(at)} of ${plural(items.length, "order")}…`);
      const [problem] = await sendAll(this.network, key, [item], () => bytesOf(fromBase64(item), at));
      if (problem && !overtaken.includes(problem.code)) {
        show(this.progress);
        throw new Error(`This was cut short. ${problem.message} Try again: nobody is opened or funded twice.`);
      }
    }
  }

  async open() {
    const key = this.keys.registrar;
    for (let round = 0; ; round++) {
      const { parts, generation } = await this.plan("open", key);
      if (!parts) return "The accounts are open. Next, a treasurer funds them.";
      if (round === mostRounds) throw new Error("Another registrar seems to be running a different file. Agree on one, and run it again.");
      const signer = new Signer(this.network, key, generation);
      await this.send(key, parts, (body) => signer.sign(newID(), body));
    }
  }

  async fund() {
    const key = this.keys.treasurer;
    const { parts, generation } = await this.plan("fund", key);
    if (!parts) return "No open account is left to fund.";
    const signer = new Signer(this.network, key, generation);
    await this.send(key, parts, async (body, at) => {
      const [proposal] = await signer.proposals([newPart(body)], `Opening balances ${at + 1} of ${parts.length}`);
      return signer.sign(proposal.id, proposal.body);
    });
    return "Proposed. Within seven days, another treasurer or a registrar approves them here, with her own copy of the file.";
  }

  async approve() {
    const key = this.keys.registrar ?? this.keys.treasurer;
    const { drafts } = await this.plan("approve", key);
    if (!drafts) return "No opening balance awaits approval.";
    await this.send(key, drafts, (draft) => countersign(draft, key));
    return "The balances are paid. Next, a treasurer prints the letters.";
  }

  async list() {
    const { rows = [] } = await this.plan("list");
    const line = (/** @type {Row} */ { number, name, phone = "", address = "", state }) => [number, name, phone, address, state].map(cell).join(",");
    saveCSV("members.csv", ["number,name,phone,address,state", ...rows.map(line)]);
  }
}

/** @param {Console} app @param {unknown} _ @param {AbortSignal} signal */
export function roll(app, _, signal) {
  const [review, printed, progress] = [h("div.stack"), h("div.letters"), h("p", { role: "status" })];
  /** @param {{ file: File }} fields */
  async function choose({ file }) {
    review.replaceChildren();
    printed.replaceChildren();
    if (!file.size || file.size > mostBytes) throw new Error(file.size ? "The file is larger than 32 MB." : "The file is empty.");
    await draw(new Run(app, new Uint8Array(await file.arrayBuffer()), progress));
  }
  /** @param {Run} run @param {string} [success] */
  async function draw(run, success) {
    const leftOut = leftOutNote(run);
    const plan = await run.plan("preview");
    const among = (/** @type {string} */ wanted) => (plan.faults.length ? undefined : plan.states.find(({ state }) => state === wanted));
    /** @param {string} state @param {unknown} key @param {string} label @param {string} consent @param {() => Promise<string>} act */
    function step(state, key, label, consent, act) {
      const tally = among(state);
      return tally && key && stepForm(`${label} ${describe(tally)}`, consent, act);
    }
    /** @param {string} label @param {string} consent @param {() => Promise<string>} act */
    function stepForm(label, consent, act) {
      return h("section.card", consentForm(async () => draw(run, await act()), { consent, signal }, h("button", label)));
    }
    /** @param {Record<string, string>} fields */
    async function write({ number }) {
      printed.replaceChildren();
      const officer = app.keys.treasurer ?? app.keys.registrar;
      const written = await run.plan("letters", officer, number.trim());
      show(printed, h("div.unprinted", leftOutNote(run)), letters(app.network, officer, written));
    }
    review.replaceChildren(); // An earlier drawing's forms hold its file.
    show(
      review,
      h("div", { role: "status" }, success && note("good", success), leftOut),
      summary(plan),
      step("new", app.keys.registrar, "Open", `These are the members of ${app.network.here.title}`, () => run.open()) ??
        (plan.cards && !plan.faults.length && app.keys.registrar ? stepForm(`File ${plural(plan.cards, "card")}`, "This file has their true numbers and phones", () => run.open()) : null),
      step("opened", app.keys.treasurer, "Propose", "The total agrees with the old books", () => run.fund()),
      step("proposed", app.keys.approver, "Approve", "This is my own copy of the file, and its total agrees with the old books", () => run.approve()),
      (among("ready") || among("written")) &&
        h("section.card.stack", h("p", "Whoever prints a letter cannot accept its claim, so a treasurer should."), form(write, numberField(), h("button.quiet", "Prepare the letters"))),
      plan.faults.length === 0 && form(() => run.list(), h("button.quiet", "Download the members' addresses")),
    );
  }
  const file = field("Spreadsheet, saved as CSV", { type: "file", name: "file", required: true }, "All the island's members, under a header: number, name, balance, and optionally phone and postal address.");
  const steps = "A registrar opens the accounts, a treasurer proposes the balances, and a second officer approves them. Each chooses the file here, and can choose it again to go on.";
  return [h("div.stack.unprinted", heading("Bring in members"), h("section.card.stack", h("p", steps), form(choose, file, h("button.quiet", "Preview the file"))), review, progress), printed];
}

const numberField = () => field("Member number (optional)", { name: "number", class: "code" }, "Give one to replace a lost letter, which then stops working.");

const describe = (/** @type {{ members: number, total: number }} */ { members, total }) => `${plural(members, "member")}, ${money.format(total)}`;

/** @param {Run} run */
function leftOutNote({ leftOut }) {
  if (leftOut.length === 0) return null;
  const lines = leftOut.slice(0, mostRemarks).map((text) => h("li", sentence(text)));
  return [note("bad", `This left out ${plural(leftOut.length, "row")}. Go through the steps again, from the first.`), h("ul", lines)];
}

/** @param {Plan} plan */
function summary(plan) {
  const remarks = plan.faults.concat(plan.warnings, plan.overdrawn);
  const overdrawn = ["Overdrawn, and opened with nothing", plan.owed ? describe({ members: plan.overdrawn.length, total: -plan.owed }) : ""];
  const download = () => saveCSV("remarks.csv", remarks.map((text) => cell(text)));
  return h(
    "section.card.stack",
    facts(...plan.states.map((tally) => [tally.words, describe(tally)]), ["In all", describe(plan)], overdrawn),
    plan.titles.map((text) => h("p.aside", "Taken for a title or header:", " ", h("bdi", text))),
    plan.faults.length > 0 && note("bad", `The file has ${plural(plan.faults.length, "fault")}. No step can be taken until it has none.`),
    remarks.length > 0 && h("ul", remarks.slice(0, mostRemarks).map((text) => h("li", sentence(text)))),
    remarks.length > mostRemarks && h("button.quiet", { onclick: download }, `Download all ${count(remarks.length)}`),
  );
}
