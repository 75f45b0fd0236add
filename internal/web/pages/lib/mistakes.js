// @ts-check
// A payer asks for a mistaken payment back by paying its payee the least amount, with a memo that names it. So a request
// travels as any payment does, and needs no rule in the ledger. Package mistake writes the same memos, and only the API reads them.

import * as money from "/lib/money.js";
import { givesBack, lineAt, readLines, sum } from "/lib/period.js";
import { t } from "/lib/words.js";

/** @typedef {import("/lib/period.js").Line} Line */
/** @typedef {{ party: string, amount: number, reference: string, asked?: number }} Claim A payment, as both its sides can name it, and when a request for it came. */
/** @typedef {{ paidSince: number, perhaps: number, alike?: Line }} Repaid What later payments have sent the other party, what they have sent to accounts that may be theirs too, and the last of those. */
/** @typedef {Map<string, string | undefined>} Homes The island on which each address's holder lives, or nothing if that was asked and not told. */
/** @typedef {Repaid & { payment: Line, isAsked: boolean, left: number }} Standing */

export const leastAmount = 1;
/** How long before a request its payment may be, and how long the request is then shown. */
export const claimLife = 90 * 24 * 60 * 60 * 1000;

/** @param {Claim} claim */
const named = ({ amount, reference }) => `${money.plain(amount)} ${money.code()}. Ref ${reference}`;
/** @param {Claim} claim */
export const requestMemo = (claim) => `Paid by mistake. Please return ${named(claim)}`;
/** @param {Claim} claim @param {number} [part] that is returned */
export const returnMemo = (claim, part = claim.amount) => `Returned as asked: ${part < claim.amount ? `${money.plain(part)} of ` : ""}${named(claim)}`;

/** A line that brings an export back has that export's memo, which would read as the other party's words. @param {Line} line */
export function memoOn({ kind, purpose, memo = "" }) {
  if (kind === "returned" && purpose === "return") return t("The return did not arrive, and came back");
  return kind === "returned" && purpose === "request" ? t("The request did not arrive, and came back") : memo;
}

/** @param {Line} line */
export const partyTo = (line) => line.corrects?.counterparty ?? line.counterparty ?? "";
const referenceOf = (/** @type {Line} */ line) => line.corrects?.export ?? line.export ?? line.order ?? "";
const cameIn = (/** @type {Line} */ { kind, amount }) => amount > 0 && kind !== "returned";

/** Whether a line is a payment that its payer can ask back. @param {Line} line */
export const canBeAskedBack = ({ kind, purpose }) => purpose === "payment" && (kind === "paid" || kind === "exported");

/** Whether a line is a payment that its payee can give back. @param {Line} line */
export const canBeGivenBack = (line) => line.purpose === "payment" && cameIn(line);

/** One order can pay a payee the same sum twice, so its other rows must be among the lines. @param {Line} line @param {Line[]} lines @returns {Claim} */
export function claimOn(line, lines = []) {
  const isEqual = (/** @type {Line} */ row) => row.order === line.order && row.counterparty === line.counterparty && row.amount === line.amount && row.kind === line.kind;
  const later = referenceOf(line) === line.order && lines.filter((row) => row.seq > line.seq && isEqual(row)).length;
  return { party: partyTo(line), amount: Math.abs(line.amount), reference: referenceOf(line) + (later ? `/${later}` : "") };
}

/** What a line asks of the account, if it is a request. Anyone can make one. @param {Line} line @returns {Claim | undefined} */
export function requestIn(line) {
  if (line.purpose !== "request" || !line.about || !cameIn(line)) return undefined;
  return { party: partyTo(line), amount: line.about.amount ?? 0, reference: line.about.payment, asked: line.time };
}

/**
 * Finds a claim's payment among an account's lines, with what has followed it.
 *
 * @param {Line[]} lines oldest first
 * @param {Claim} claim
 * @param {"payer" | "payee"} side the account's
 * @returns {Standing | undefined}
 */
export function standingIn(lines, { party, amount, reference, asked = 0 }, side) {
  const theirs = lines.filter((line) => partyTo(line) === party);
  const isOfSide = side === "payer" ? canBeAskedBack : canBeGivenBack;
  const rows = theirs.filter((line) => isOfSide(line) && Math.abs(line.amount) === amount && reference.startsWith(referenceOf(line)));
  const payment = rows.find((line) => claimOn(line, rows).reference === reference);
  if (!payment || asked - payment.time > claimLife) return undefined;
  const isAsked = theirs.some((line) => line.purpose === "request" && isAbout(line, { amount, reference }) && Math.sign(line.amount) === Math.sign(payment.amount));
  const left = leftOf(payment, { amount, reference }, theirs);
  return { payment, isAsked, left, ...repaidBy(lines.filter(({ seq }) => seq > payment.seq), { payment, left }) };
}

const islandOf = (/** @type {string} */ address) => address.split("-")[0];

/**
 * What may have repaid a payment by hand. Nobody is told whose a purse is, only where its holder lives, and that it is on another island.
 *
 * @param {Line[]} later of any one of the holder's accounts, oldest first
 * @param {{ payment: Line, left: number }} standing
 * @param {Homes} [homes]
 * @returns {Repaid}
 */
export function repaidBy(later, { payment, left }, homes = new Map()) {
  const party = partyTo(payment);
  const undoing = later.filter((line) => givesBack(line) || line.kind === "returned" || line.corrects);
  const stands = (/** @type {Line} */ line) => leftOf(line, { amount: Math.abs(line.amount), reference: referenceOf(line) }, undoing.filter((other) => partyTo(other) === partyTo(line)));
  const total = (/** @type {Line[]} */ lines) => lines.reduce((all, line) => all + stands(line), 0);
  const others = later.filter(payment.amount < 0 ? canBeGivenBack : canBeAskedBack);
  const homeOf = (/** @type {string} */ address) => (homes.has(address) ? homes.get(address) : islandOf(address));
  const mayLiveTogether = (/** @type {string} */ address) => !homeOf(party) || !homeOf(address) || homeOf(party) === homeOf(address);
  const fits = (/** @type {Line} */ line) => [left, Math.abs(payment.amount)].includes(Math.abs(line.amount)) || mayLiveTogether(partyTo(line));
  const alike = others.filter((line) => islandOf(partyTo(line)) !== islandOf(party) && fits(line) && stands(line) > 0);
  return { paidSince: total(others.filter((line) => partyTo(line) === party)), perhaps: total(alike), alike: alike.at(-1) };
}

// A node tells a member only so many names at once, and she needs the rest to pay.
const mostHomesAsked = 8;

/**
 * Is repaidBy, once the account's region has said which of the payer and the latest payees are visitors there.
 *
 * @param {any} account @param {Line[]} later its own @param {{ payment: Line, left: number }} standing @param {Homes} homes is added to
 */
export async function readRepaid(account, later, standing, homes) {
  const [party, here] = [partyTo(standing.payment), islandOf(account.address)];
  const elsewhere = later.filter((line) => canBeAskedBack(line) && islandOf(partyTo(line)) !== islandOf(party));
  const local = [party, ...elsewhere.map(partyTo).reverse()].filter((address) => islandOf(address) === here);
  const ask = async (/** @type {string} */ address) => {
    const payee = await account.region.ask(`/v1/payees/${address}`, { key: account.key });
    homes.set(address, payee.name_withheld ? undefined : islandOf(payee.visitor ?? address));
  };
  await Promise.all([...new Set(local)].slice(0, mostHomesAsked).filter((address) => !homes.has(address)).map(ask));
  return repaidBy(later, standing, homes);
}

/** What is still owed if all that may have repaid a payment did, or else zero. @param {number} left @param {Repaid[]} repaid by each account */
export function restAfter(left, repaid) {
  const rest = repaid.reduce((owed, { paidSince, perhaps }) => owed - paidSince - perhaps, left);
  return rest < left ? Math.max(rest, 0) : 0;
}

/** Says what may have repaid a payment, if anything. @param {string | undefined} account that paid, unless it is the reader's own @param {Partial<Repaid>} repaid */
export function repaidWords(account, { paidSince, alike }) {
  const since = paidSince && { account, amount: money.format(paidSince) };
  const other = alike && { account, amount: money.format(-alike.amount), address: partyTo(alike) };
  const said = account
    ? [since && t("{account} has paid them {amount} since.", since), other && t("{account} has paid {amount} since to {address}, which may be theirs too.", other)]
    : [since && t("You have paid them {amount} since.", since), other && t("You have paid {amount} since to {address}, which may be theirs too.", other)];
  return said.map((words) => (words ? `${words} ` : "")).join("");
}

/** @param {Line} line @param {Omit<Claim, "party">} claim */
const isAbout = ({ about }, { amount, reference }) => about?.payment === reference && (about.amount ?? amount) === amount;

/** What of a payment has been neither refunded nor reversed. @param {Line} payment @param {Omit<Claim, "party">} claim @param {Line[]} lines its party's */
function leftOf(payment, claim, lines) {
  const refunds = lines.filter((line) => givesBack(line) && (line.refunds === payment.seq || isAbout(line, claim)));
  const reversals = lines.filter((line) => line !== payment && (line.kind === "returned" || line.corrects) && referenceOf(line) === claim.reference);
  return Math.max(Math.sign(payment.amount) * sum([payment, ...refunds, ...reversals]), 0);
}

/**
 * Reads what a payee may give back, from the line of a request or of the payment itself.
 *
 * @param {any} account
 * @param {{ seq?: string, history?: string }} query
 * @param {Homes} homes
 * @param {AbortSignal} signal
 * @returns {Promise<{ request?: Line, standing?: Standing, memoFor: (part: number) => string | undefined }>}
 */
export async function readReturn(account, query, homes, signal) {
  const line = await lineAt(account, query);
  const asked = requestIn(line);
  const lines = await linesSince(account, line.time, [asked ?? claimOn(line)], "payee", signal);
  const claim = asked ?? claimOn(line, lines);
  const standing = asked || canBeGivenBack(line) ? standingIn(lines, claim, "payee") : undefined;
  if (standing?.left) Object.assign(standing, await readRepaid(account, lines.filter(({ seq }) => seq > standing.payment.seq), standing, homes));
  return { request: asked && line, standing, memoFor: (part) => (standing?.isAsked ? returnMemo(claim, part) : line.memo) };
}

/**
 * Reads the lines in which some payments that were asked back at some time may be. It needs the archive only if one is not among the newer lines.
 *
 * @param {any} account @param {number} time @param {(Claim | undefined)[]} claims @param {"payer" | "payee"} side @param {AbortSignal} [signal]
 */
export async function linesSince(account, time, claims, side, signal) {
  const from = Math.max(time - claimLife, 1);
  const { lines, isCut } = await readLines(account, { from, in_reach: true }, signal);
  const lacksOne = isCut && claims.some((claim) => claim && !standingIn(lines, claim, side));
  return lacksOne ? (await readLines(account, { from }, signal)).lines : lines;
}
