// @ts-check
// A payroll's preview, its payment, and its rows' states afterwards. A node reads the file and judges the rows, by the
// command line's own code, so either can take up what the other began.

import { declinedPayments, paymentKey } from "/console/approvals.js";
import { attempt } from "/console/attempt.js";
import { paymentsTable } from "/console/payments-table.js";
import { newPart, Signer } from "/console/spending.js";
import { plural } from "/console/words.js";
import { fromBase64 } from "/lib/bytes.js";
import { consentForm } from "/lib/consent.js";
import { h, show } from "/lib/dom.js";
import * as money from "/lib/money.js";
import { form, heading, note } from "/lib/parts.js";
import { declined } from "/lib/problem.js";
import { count, moment, sentence } from "/lib/words.js";

/** @typedef {import("/console/sections.js").Console} Console */
/** @typedef {{ title: string, content: Uint8Array, run?: string, column?: string, similar?: string, isTyped?: boolean }} Source */
/** @typedef {{ line: number, to: string, amount: number, memo?: string, state: string, held?: boolean, frozen?: boolean, time?: number, refunded?: number, like?: { amount: number, memo: string, time: number, state: string, run?: string, to?: string } }} Row */
/** @typedef {{ titles: string[], rows: Row[], parts: { body: string, id?: string }[], total: number, new: boolean, latest?: string[], needs_approval: boolean, obstacle?: string, doubt?: string, room?: string[], generation: number }} Plan */

/** @type {Record<string, [tone: string, words: string]>} */
const states = {
  due: ["plain", "Due"],
  returned: ["bad", "Sent back"],
  refunded: ["bad", "Refunded"],
  sent: ["good", "Sent"],
  paid: ["good", "Paid"],
  on_its_way: ["wait", "On its way"],
  waiting: ["wait", "Awaits approval"],
  similar: ["bad", "May have been paid"],
  skipped: ["wait", "Skipped"],
  closed: ["bad", "Account closed"],
  no_account: ["bad", "No such account"],
};

// As a node allows.
const mostBytes = 8 << 20;
const patience = 2 * 60 * 1000;

const isDue = (/** @type {Row} */ { state }) => state === "due" || state === "returned";
const isHeld = (/** @type {Row} */ { state }) => state === "similar" || state === "refunded";

/** @param {Console} app @param {Source} source @returns {Promise<Plan>} */
async function readPlan({ network: { here }, keys }, { content, run = "", column = "", similar = "", isTyped = false }) {
  if (!content.length) throw new Error("The file is empty.");
  if (content.length > mostBytes) throw new Error("The file is larger than 8 MB. Divide it, or pay it with the command line.");
  const path = `/v1/payrolls?${new URLSearchParams({ run, amount_column: column, similar, single: String(isTyped) })}`;
  return here.askInTurn(path, { key: keys.treasurer, body: content, within: patience }).catch((/** @type {Error} */ problem) => {
    throw isTyped && declined(problem) ? new Error(sentence(problem.message.replace(/^Line \d+: /, "")), { cause: problem }) : problem;
  });
}

/** @param {Console} app @param {Source} source @param {AbortSignal} signal */
export async function reviewPayroll(app, source, signal) {
  const screen = h("div.screen");
  const progress = h("p", { role: "status" });
  const declinedIn = await declinedPayments(app);
  const isLocal = (/** @type {Row} */ { to }) => to.startsWith(`${app.network.here.name}-`);

  /** @param {Plan} plan */
  function sentWords({ rows, total }) {
    const paid = rows.filter((row) => isDue(row) && isLocal(row)).reduce((sum, { amount }) => sum + amount, 0);
    const abroad = `Sent ${money.format(total - paid)} to other islands. Recent payments, under Treasury, show what is on its way or was sent back.`;
    return [paid > 0 && `Paid ${money.format(paid)}.`, paid < total && abroad].filter(Boolean).join(" ");
  }

  /** @param {Plan} shown */
  async function carryOut(shown) {
    progress.textContent = "Checking the rows again…";
    const plan = await readPlan(app, source).finally(() => (progress.textContent = ""));
    const judged = (/** @type {Plan} */ { rows }) => JSON.stringify(rows.filter((row) => isDue(row) || row.like).map(({ line, like }) => [line, like]));
    if (plan.obstacle || plan.needs_approval !== shown.needs_approval || judged(plan) !== judged(shown))
      return answer(undefined, note("wait", "Something has changed since the preview, so nothing was sent. Check it again."));

    const signer = new Signer(app.network, app.keys.treasurer, plan.generation);
    const parts = plan.parts.map(({ body, id }) => newPart(fromBase64(body), id));
    progress.textContent = "Sending…";
    await attempt(signer, plan.needs_approval ? await signer.proposals(parts, `${source.title} ${source.run ?? ""}`.trim()) : parts, {
      finish: (refusal) => showOutcome(plan, refusal),
      hold: (notice) => screen.replaceChildren(title(), notice),
      progress: (done) => (progress.textContent = `Sent ${count(done)} of ${plural(parts.length, "order")}…`),
    });
  }

  /** @param {Plan} plan @param {Error} [refusal] */
  async function showOutcome(plan, refusal) {
    const success = plan.needs_approval ? "Proposed. Nothing is paid until another treasurer or a registrar approves it, under Approvals." : sentWords(plan);
    const outcome = refusal ? note("bad", `${plan.parts.length > 1 ? "This was cut short." : "This was refused."} ${refusal.message}`) : note("good", success);
    progress.textContent = "";
    // An answer is not kept for the next plan, in which a single payment would be similar to itself.
    source = { ...source, similar: undefined };
    if (source.isTyped && !refusal) return show(screen, title(), h("div.stack", { role: "status" }, outcome), sentCard(plan));
    await refresh(outcome).catch(() => show(screen, title(), outcome, note("wait", "The rows' states cannot be read just now."), checkAgain()));
  }

  /** @param {Element} [outcome] */
  const refresh = async (outcome) => draw(await readPlan(app, source), outcome);
  /** @param {string} [similar] @param {Element} [outcome] */
  async function answer(similar, outcome) {
    const plan = await readPlan(app, { ...source, similar });
    source = { ...source, similar };
    draw(plan, outcome);
  }
  // What a single payment resembles has been sent or proposed, so to go on can only make a second.
  const [skip, pay] = source.isTyped ? ["It is the same payment: skip", "It is a second payment: count as due"] : ["Already paid: skip", "Not paid yet: count as due"];
  const answerCard = () => h("section.card.stack", form(() => answer("skip"), h("button.quiet", skip)), form(() => answer("pay"), h("button.quiet", pay)));
  /** @param {Plan} plan */
  function sentCard({ rows: [row], needs_approval: isProposed }) {
    const state = isProposed ? "waiting" : isLocal(row) ? "paid" : "on_its_way";
    return h("section.card.stack", paymentsTable([describe({ ...row, state, like: undefined })], "payroll.csv"));
  }
  const checkAgain = () => form(() => answer(), h("button.quiet", "Check the rows again"));
  // A preview has no address of its own, and a link to the present one would do nothing.
  const title = () => heading(source.isTyped ? "Payment" : h("bdi", source.title), location.hash === "#treasury" ? "#treasury?" : "#treasury");

  /** @param {Plan} plan @param {Element} [outcome] */
  function draw(plan, outcome) {
    const due = plan.rows.filter(isDue).length;
    const mustAnswer = plan.rows.some(isHeld);
    const what = `${plural(due, "payment")}, ${money.format(plan.total)} in all`;
    const label = `${plan.needs_approval ? "Propose" : "Pay"} ${due < plan.rows.length ? "the remaining " : ""}${what}`;
    const consent = `I have checked the payees and the amounts${plan.doubt ? ", and that none was paid before the restore" : ""}`;
    // Forms are never kept from the last drawing, whose plan they hold.
    screen.replaceChildren();
    show(
      screen,
      title(),
      h("div.stack", { role: "status" }, outcome, warnings(plan, source, Boolean(outcome))),
      h("section.card.stack", paymentsTable(plan.rows.map((row) => describe(row, declinedIn.get(paymentKey(row)))), "payroll.csv")),
      mustAnswer && answerCard(),
      due > 0 && !mustAnswer && !plan.obstacle && h("section.card", consentForm(() => carryOut(plan), { consent, signal }, progress, h("button", label))),
      checkAgain(),
    );
  }
  await refresh();
  return screen;
}

/** @param {Plan} plan @param {Source} source @param {boolean} hasRun */
function warnings({ rows, titles, obstacle, doubt, room = [], needs_approval: needsApproval, new: isNew, latest }, { isTyped, run }, hasRun) {
  const among = (/** @type {string[]} */ ...wanted) => rows.filter(({ state }) => wanted.includes(state)).length;
  const [done, similar] = [among("paid", "on_its_way", "waiting"), among("similar", "refunded")];
  const frozen = rows.filter((row) => row.frozen && isDue(row)).length;
  const again = "If they are due again in a new month or week, give the run its name.";
  return [
    !isTyped && titles.map((text) => h("p.aside", "Taken for a title or header: ", h("bdi", text))),
    !isTyped && isNew && latest && note("plain", `“${run}” is a new run. The latest are ${latest.map((name) => `“${name}”`).join(", ")}.`),
    obstacle && note("bad", `Nothing can be paid: ${obstacle}.`),
    doubt && note("bad", doubt),
    room.map((remark) => note("plain", remark)),
    frozen > 0 && note("wait", `To frozen accounts, which can be paid but cannot spend: ${plural(frozen, "payment")}.`),
    done > 0 && !hasRun && note("wait", `Already paid or proposed, and not paid again: ${plural(done, "payment")}. ${again}`),
    similar > 0 &&
      note("bad", `Similar to earlier payments, or refunded: ${plural(similar, "row")}. Nothing is paid until you say below whether they were paid.`, !isTyped && ` If only some were, delete those from the file. ${done ? "" : again}`),
    needsApproval && !obstacle && note("plain", "This is more than one officer may spend today, so another treasurer or a registrar must approve it."),
  ];
}

/** @param {Row} row @param {number} [declinedIn] a proposal of the same payment */
function describe(row, declinedIn) {
  const [tone, state] = row.held ? ["bad", "Held"] : states[row.state];
  const declinedBefore = declinedIn && row.state === "due" && `Declined before, in proposal ${declinedIn}`;
  const when = row.time && moment(row.time);
  const { like, refunded } = row;
  const earlier = like && [`Earlier: ${money.format(like.amount)}`, `“${like.memo}”`, states[like.state][1].toLowerCase(), moment(like.time), like.to && `to ${like.to}`, like.run && `in the run “${like.run}”`];
  const own = [declinedBefore, when, refunded && `${money.format(refunded)} was given back`, row.held && "its island's cap on inflow has no room for it yet"];
  const detail = [row.frozen && "The account is frozen", ...(earlier ?? own)].filter(Boolean).join(", ");
  return { ...row, tone, state, detail: detail || undefined };
}
