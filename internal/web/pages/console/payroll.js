// @ts-check
// A payroll's preview, its payment, and its rows' states afterwards. A node reads the file and judges the rows, by the
// command line's own code, so either can take up what the other began.

import { paymentsTable } from "/console/payments-table.js";
import { Signer, submitFile } from "/console/spending.js";
import { fromBase64 } from "/lib/bytes.js";
import { consentForm } from "/lib/consent.js";
import { h, show } from "/lib/dom.js";
import * as money from "/lib/money.js";
import { field, form, heading, note } from "/lib/parts.js";
import { declined } from "/lib/problem.js";
import { count, inEnglish, moment, plural, sentence, t, told } from "/lib/words.js";

/** @typedef {import("/console/sections.js").Console} Console */
/** @typedef {{ title: string, content: Uint8Array, period?: string, similar?: string, isTyped?: boolean }} Source */
/** @typedef {{ line: number, to: string, amount: number, state: string, time?: number, like?: { amount: number, memo: string, time: number } }} Row */
/** @typedef {{ titles: string[], rows: Row[], parts: { id: string, draft_id: string, body: string }[], total: number, needs_approval: boolean, obstacle?: string, doubt?: string, generation: number }} Plan */

/** @type {Record<string, [tone: string, words: string]>} */
const states = {
  due: ["plain", inEnglish("Due")],
  returned: ["bad", inEnglish("Sent back")],
  paid: ["good", inEnglish("Paid")],
  on_its_way: ["wait", inEnglish("On its way")],
  waiting: ["wait", inEnglish("Awaits approval")],
  similar: ["bad", inEnglish("May have been paid")],
  skipped: ["wait", inEnglish("Skipped")],
  closed: ["bad", inEnglish("Account closed")],
  no_account: ["bad", inEnglish("No such account")],
};

// As a node allows.
const mostBytes = 8 << 20;

const isDue = (/** @type {Row} */ { state }) => state === "due" || state === "returned";

/** @param {Console} app @param {Source} source @returns {Promise<Plan>} */
async function readPlan({ network, keys }, { content, period = "", similar, isTyped }) {
  if (!content.length) throw new Error(t("The file is empty."));
  if (content.length > mostBytes) throw new Error(t("The file is larger than 8 MB. Divide it, or pay it with the command line."));
  return submitFile(network, keys.treasurer, `/v1/payrolls?${new URLSearchParams(similar ? { period, similar } : { period })}`, content).catch((problem) => {
    if (!declined(problem)) throw problem;
    throw new Error(isTyped ? sentence(problem.detail.replace(/^line \d+: /i, "")) : problem.message, { cause: problem });
  });
}

/** @param {Console} app @param {Source} source @param {AbortSignal} signal */
export async function reviewPayroll(app, source, signal) {
  const screen = h("div.screen");
  const progress = h("p", { role: "status" });

  /** @param {Plan} shown */
  async function carryOut(shown) {
    progress.textContent = t("Checking the rows again…");
    const plan = await readPlan(app, source).finally(() => (progress.textContent = ""));
    const judged = (/** @type {Plan} */ { rows }) => JSON.stringify(rows.filter((row) => isDue(row) || row.like).map(({ line, like }) => [line, like]));
    if (plan.obstacle || plan.needs_approval !== shown.needs_approval || judged(plan) !== judged(shown))
      return answer(undefined, note("wait", t("Something has changed since the preview, so nothing was sent. Check it again.")));

    const signer = new Signer(app.network, app.keys.treasurer, plan.generation);
    const parts = plan.parts.map(({ id, draft_id: draftID, body }) => ({ id, draftID, body: fromBase64(body) }));
    progress.textContent = t("Sending…");
    const problems = await (plan.needs_approval
      ? signer.propose(parts, `${source.title} ${source.period ?? ""}`.trim())
      : signer.pay(parts, (done) => (progress.textContent = plural(parts.length, "Sent {number} of {count} order…", "Sent {number} of {count} orders…", { number: count(done) }))));
    const success = plan.needs_approval ? t("Proposed. Nothing is paid until another treasurer or a registrar approves it, under Approvals.") : t("Paid {amount}.", { amount: money.format(plan.total) });
    const outcome = problems.length ? note("bad", t("This was cut short. {reason} To go on is safe: no row is paid twice.", { reason: problems[0].message })) : note("good", success);
    progress.textContent = "";
    await refresh(outcome).catch(() => show(screen, title(), outcome, note("wait", t("The rows' states cannot be read just now.")), checkAgain()));
  }

  /** @param {Element} [outcome] */
  const refresh = async (outcome) => draw(await readPlan(app, source), outcome);
  /** @param {string} [similar] what to do with the similar rows; with nothing, she is asked @param {Element} [outcome] */
  async function answer(similar, outcome) {
    const plan = await readPlan(app, { ...source, similar });
    source = { ...source, similar };
    draw(plan, outcome);
  }
  const answerCard = () =>
    h("section.card.stack", form(() => answer("skip"), h("button.quiet", t("Already paid: skip"))), form(() => answer("pay"), h("button.quiet", t("Not paid yet: count as due"))));
  const checkAgain = () => form(() => answer(), h("button.quiet", t("Check the rows again")));
  /** @param {Record<string, string>} fields */
  function namePeriod({ period }) {
    source = { ...source, period, similar: undefined };
    return refresh();
  }
  const periodCard = () =>
    h("section.card", form(namePeriod, field(t("Period"), { name: "period", required: true }, t("Added to the memo, such as “June” or “second load”.")), h("button.quiet", t("Review it as a new payment"))));
  // A preview has no address of its own, and a link to the present one would do nothing.
  const title = () => heading(source.isTyped ? t("Payment") : h("bdi", source.title), location.hash === "#treasury" ? "#treasury?" : "#treasury");

  /** @param {Plan} plan @param {Element} [outcome] */
  function draw(plan, outcome) {
    const due = plan.rows.filter(isDue).length;
    const mustAnswer = plan.rows.some(({ state }) => state === "similar");
    const payments = plural(due, "{count} payment, {amount} in all", "{count} payments, {amount} in all", { amount: money.format(plan.total) });
    const label = (due < plan.rows.length ? [t("Pay the remaining {payments}", { payments }), t("Propose the remaining {payments}", { payments })] : [t("Pay {payments}", { payments }), t("Propose {payments}", { payments })])[plan.needs_approval ? 1 : 0];
    const consent = plan.doubt ? t("I have checked the payees and the amounts, and that none was paid before the restore") : t("I have checked the payees and the amounts");
    // Forms are never kept from the last drawing, whose plan they hold.
    screen.replaceChildren();
    show(
      screen,
      title(),
      h("div.stack", { role: "status" }, outcome, warnings(plan, source, Boolean(outcome))),
      h("section.card.stack", paymentsTable(plan.rows.map(describe), "payroll.csv")),
      mustAnswer && answerCard(),
      due > 0 && !mustAnswer && !plan.obstacle && h("section.card", consentForm(() => carryOut(plan), { consent, signal }, progress, h("button", label))),
      source.isTyped && due === 0 && !mustAnswer && !plan.obstacle && !outcome && periodCard(),
      checkAgain(),
    );
  }
  await refresh();
  return screen;
}

/** @param {Plan} plan @param {Source} source @param {boolean} hasRun */
function warnings({ rows, titles, obstacle, doubt, needs_approval: needsApproval }, { isTyped }, hasRun) {
  const among = (/** @type {string[]} */ ...wanted) => rows.filter(({ state }) => wanted.includes(state)).length;
  const [done, similar] = [among("paid", "on_its_way", "waiting"), among("similar")];
  const again = isTyped ? t("To pay it a second time, name its period below.") : t("If they are due again in a new month or week, name that period.");
  return [
    !isTyped && titles.map((text) => h("p.aside", t("Taken for a title or header:"), " ", h("bdi", text))),
    obstacle && note("bad", t("Nothing can be paid: {reason}.", { reason: told(obstacle) })),
    doubt && note("bad", told(doubt)),
    done > 0 && !hasRun && note("wait", plural(done, "Already paid or proposed, and not paid again: {count} payment.", "Already paid or proposed, and not paid again: {count} payments."), " ", again),
    similar > 0 && note("bad", plural(similar, "Similar to an earlier payment: {count} row. Nothing is paid until you say below whether it was paid.", "Similar to earlier payments: {count} rows. Nothing is paid until you say below whether they were paid. If only some were, delete those from the file."), !isTyped && done === 0 && [" ", again]),
    needsApproval && !obstacle && note("plain", t("This is more than one officer may spend today, so another treasurer or a registrar must approve it.")),
  ];
}

/** @param {Row} row */
function describe(row) {
  const [tone, state] = states[row.state];
  const when = row.time && moment(row.time);
  const earlier = row.like && t("Earlier: {amount}, “{memo}”, {time}", { amount: money.format(row.like.amount), memo: row.like.memo, time: moment(row.like.time) });
  const detail = earlier || (when && (row.state === "due" ? t("Another period's was paid {time}", { time: when }) : when));
  return { ...row, tone, state, detail: detail || undefined };
}
