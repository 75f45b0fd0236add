// @ts-check
// A payee's file of rent, dues or fees: its preview, its collection, and each row's state afterwards. A node reads the
// file, by the command line's own code. No outbox is needed, since the ledger takes a mandate's period once under any id.

import { fromBase64 } from "/lib/bytes.js";
import { consentForm } from "/lib/consent.js";
import { h, show } from "/lib/dom.js";
import * as money from "/lib/money.js";
import { newID, signOrder } from "/lib/orders.js";
import { badge, facts, field, form, note } from "/lib/parts.js";
import { count, plural, rich, sentence, t } from "/lib/words.js";

/**
 * @typedef {object} Payee
 * @property {any} region
 * @property {any} key
 * @property {string} address
 * @property {number} number
 * @property {(fields: Record<string, string>) => Promise<unknown>} mayOrder throws unless this browser may sign now
 * @property {() => unknown} [pinField]
 */
/** @typedef {{ content: Uint8Array, name: string, period: string, amount_column: string }} Source */
/** @typedef {{ rows: number, sum: number }} Tally */
/** @typedef {{ line: number, from: string, name?: string, amount: number, state: string, detail?: string }} Row */
/** @typedef {{ titles: string[], name: string, due: Tally, collected: Tally, barred: Tally, rows: Row[], lines: number, parts: { body: string }[], obstacle?: string }} Plan */

/** @type {Record<string, [tone: string, words: string]>} */
const states = {
  due: ["plain", t("Due")],
  missed: ["wait", t("Not taken")],
  collected: ["good", t("Collected")],
  nothing: ["plain", t("Nothing due")],
  forgotten: ["wait", t("No longer known")],
  no_mandate: ["bad", t("No mandate")],
  over_mandate: ["bad", t("Over the mandate")],
  wrong_period: ["bad", t("Another period")],
};

const orderLife = 10 * 60 * 1000;
// As a node allows.
const [mostOfMember, mostOfTreasury] = [64 << 10, 16 << 20];
const patience = 2 * 60 * 1000;

/** @param {Tally} tally */
const sumOf = ({ rows, sum }) => plural(rows, "{amount} in {count} row", "{amount} in {count} rows", { amount: money.format(sum) });

/** @param {Payee} payee @param {Source} source @returns {Promise<Plan>} */
async function readPlan({ region, key, address, number }, { content, ...query }) {
  if (!content.length) throw new Error(t("The file is empty."));
  if (content.length > (number ? mostOfMember : mostOfTreasury)) throw new Error(t("The file is too large for this page. Divide it, or use the command line."));
  return region.askInTurn(`/v1/accounts/${address}/collections?${new URLSearchParams(query)}`, { key, body: content, within: patience });
}

/** Goes on past an order that took nothing, and returns the last such refusal. @param {Payee} payee @param {Plan} plan @param {Element} progress @param {AbortSignal} signal */
async function send(payee, { parts }, progress, signal) {
  const { region } = payee;
  let refusal;
  for (const [done, part] of parts.entries()) {
    signal.throwIfAborted();
    progress.textContent = `Collecting: ${Math.floor((100 * done) / parts.length)}%`;
    const body = await signOrder(payee, newID(), fromBase64(part.body), Math.floor(await region.time()) + orderLife, region.clock.era);
    await region.ask("/v1/orders", { body, patient: true }).catch((/** @type {any} */ problem) => (problem.receipt ? (refusal = problem) : Promise.reject(problem)));
  }
  return /** @type {Error | undefined} */ (refusal);
}

/** Returns the form for a file, which gives way to the file's rows. @param {Payee} payee @param {AbortSignal} signal */
export async function collection(payee, signal) {
  const { now, names = [] } = await payee.region.ask(`/v1/accounts/${payee.address}/collections`, { key: payee.key });
  const screen = h("div.screen");
  const progress = h("p", { role: "status" });

  /** @param {Source} source */
  function read(source) {
    progress.textContent = t("Reading the mandates…");
    return readPlan(payee, source).finally(() => (progress.textContent = ""));
  }

  /** @param {Source} source @param {Plan} plan @param {Record<string, string>} fields */
  async function collect(source, plan, fields) {
    await payee.mayOrder(fields);
    try {
      const refusal = await send(payee, plan, progress, signal);
      const after = await read(source);
      const isUnexplained = refusal && !after.obstacle && after.rows.some(({ state }) => state === "due");
      draw(source, after, [note(after.due.rows + after.barred.rows ? "wait" : "good", t("Collected so far: {amount}.", { amount: sumOf(after.collected) })), isUnexplained && note("bad", refusal.message)]);
    } catch (problem) {
      progress.textContent = "";
      throw new Error(t("This was cut short. {reason} To go on is safe: nobody is charged twice.", { reason: /** @type {Error} */ (problem).message }), { cause: problem });
    }
  }

  /** @param {Source} source @param {Plan} plan @param {unknown} [outcome] */
  function draw(source, plan, outcome) {
    const consent = t("I have checked the payers and the amounts");
    screen.replaceChildren(); // A form is never kept from the last drawing, whose plan it holds.
    show(
      screen,
      h("div.stack", { role: "status" }, outcome, plan.obstacle && plan.due.rows > 0 && note("bad", sentence(plan.obstacle))),
      h("section.card.stack", summary(plan, source), table(plan)),
      plan.parts.length > 0 &&
        h("section.card", consentForm((/** @type {any} */ fields) => collect(source, plan, fields), { consent, signal }, payee.pinField?.(), h("button", t("Collect {amount}", { amount: sumOf(plan.due) })))),
      progress,
      form(async () => draw(source, await read(source)), h("button.quiet", t("Check the rows again"))),
    );
  }

  /** @param {{ file: File, name: string, period: string, amount_column: string }} fields */
  async function preview({ file, ...named }) {
    const source = { ...named, content: new Uint8Array(await file.arrayBuffer()) };
    draw(source, await read(source));
  }
  const held = names.length ? t("Members have given mandates for: {name}.", { name: names.join(", ") }) : t("No member has given this account a mandate yet.");
  show(
    screen,
    h(
      "section.card",
      form(
        preview,
        field(t("Spreadsheet, saved as CSV"), { type: "file", name: "file", required: true }, t("Rows of address and amount. Choose one again to see what became of each row.")),
        field(t("For"), { name: "name", required: true, placeholder: "rent" }, held),
        field(t("Period"), { name: "period", required: true, placeholder: new Date(now).toISOString().slice(0, 7) }, t("The present month, in UTC. Or a day, week, quarter or year: 2031-05-17, 2031-W20, 2031-Q2, 2031.")),
        field(t("Heading of the sums"), { name: "amount_column", placeholder: "amount" }, t("Needed only if the file has a header, and they are not headed “amount”.")),
        progress,
        h("button", t("Preview the collection")),
      ),
    ),
    h("p.aside", rich("Members give their mandates to {address}.", { address: h("span.code", payee.address) })),
  );
  return screen;
}

/** @param {Plan} plan @param {Source} source */
const summary = ({ name, titles, due, collected, barred }, { period }) => [
  facts([t("For"), `${name} ${period}`], [t("Collected"), sumOf(collected)], [t("Still due"), sumOf(due)], [t("Not allowed by a mandate"), barred.rows > 0 && sumOf(barred)]),
  titles.map((text) => h("p.aside", `${t("Taken for a title or header:")} `, h("bdi", text))),
];

/** @param {Plan} plan */
function table({ rows, lines }) {
  /** @param {Row} row */
  const row = ({ line, from, name, amount, state, detail }) =>
    h(
      "li.row",
      h("span.what", name && h("b", h("bdi", name)), h("small", t("Line {number}: {address}", { number: line, address: from })), h("span", badge(...states[state])), detail && h("small", sentence(detail))),
      h("b.sum", money.digits(amount)),
    );
  return [h("ul.rows", rows.map(row)), lines > rows.length && h("p.aside", t("These are {number} of {all} rows. The command line lists them all.", { number: count(rows.length), all: count(lines) }))];
}
