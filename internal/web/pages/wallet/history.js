import { h, live } from "/lib/dom.js";
import { icon } from "/lib/icons.js";
import { isKey } from "/lib/keys.js";
import { memoOn } from "/lib/mistakes.js";
import * as money from "/lib/money.js";
import { badge, form, memoText, memoWords } from "/lib/parts.js";
import { link } from "/lib/router.js";
import { capital, clock, dayWithin, dotted, moment, rich, t, told } from "/lib/words.js";

// For each kind of line: its icon, and its title.
const kinds = {
  issued: ["in", t("Issued")],
  paid: ["out", t("Paid")],
  collected: ["out", t("Collected under a mandate")],
  received: ["in", t("Received")],
  exported: ["boat", t("Sent")],
  imported: ["boat", t("Received")],
  moved_in: ["boat", t("Moved here")],
  returned: ["returned", t("Returned")],
  refund_sent: ["returned", t("Refund given")],
  refund_received: ["returned", t("Refund")],
  corrected: ["info", t("Corrected by the trustees")],
  key_added: ["key", t("Device added")],
  key_revoked: ["key", t("Device removed")],
  limit_set: ["key", t("Daily limit")],
  inspected: ["info", t("Statement read by a registrar")],
  recovered: ["key", t("Recovered by the registrars")],
  frozen: ["alert", t("Account frozen")],
  thawed: ["check", t("Account thawed")],
  closed: ["alert", t("Account closed")],
};

const underWay = { pending: t("Waiting to hear"), held: t("Held by a cap"), cancelling: t("Asked to cancel") };

/** One payment that is on its way from an account, on the screen of that or another. */
export const pendingRow = ({ names }, account, { from, ...sent }) =>
  h(
    "li",
    h(
      "a.row",
      { href: link("export", { address: from.address, id: sent.id }) },
      h("span.disc.wait", icon("boat")),
      h(
        "span.what",
        h(
          "b",
          from.address === account.address
            ? t("To {island}", { island: capital(sent.region) })
            : t("To {island}, from your purse on {source}", { island: capital(sent.region), source: capital(from.region) }),
        ),
        h("small", underWay[sent.held ? "held" : sent.state]),
        // The balance has been read, and not yet the lines that would show an arrival.
        sent.payee === account.address && !account.moves.isLevel && h("small", t("It may have arrived, and be in the balance above.")),
        sent.memo && memoText(sent.memo),
        sent.payee && sent.purpose !== "homecoming" && h("small", h("bdi", names.of(sent.payee) ?? sent.payee)),
      ),
      h("b.sum", money.digits(sent.amount)),
    ),
  );

/** For a purse, what has left it. For home, what has left any of the member's accounts. */
export function pendingExports(wallet, holdings, account, signal) {
  return live(h("section.stack"), holdings, signal, () => {
    const { pending = [], pending_count: all = 0, home } = account.summary ?? {};
    const shown = holdings.sums.underWay.filter(({ from }) => !home || from.address === account.address);
    return (
      shown.length > 0 && [
        h("h2", t("On its way")),
        h("ul.card.rows", shown.map((sent) => pendingRow(wallet, account, sent))),
        all > pending.length && h("p.aside", t("And {number} more.", { number: all - pending.length })),
      ]
    );
  });
}

export function history(wallet, holdings, account, signal) {
  return live(h("section.stack.history"), [holdings, wallet.names], signal, () => {
    const isSaved = !account.lines.length && account.contact === "unreachable" && !account.removed;
    const lines = isSaved ? account.recent.lines : account.lines;
    const onItsWay = new Set(holdings.sums.underWay.map(({ id }) => id));
    return [
      (lines.length > 0 || account.contact === "live") && h("h2", t("History")),
      isSaved && lines.length > 0 && h("p.aside", t("As this device last saw it. Newer lines may be missing.")),
      byDay(wallet, account, lines, (line) => !isSaved && exportBadge(account, line, onItsWay)),
      account.contact === "live" && !lines.length && h("p.aside", t("Nothing yet. Choose Receive to show your address.")),
      account.hasOlder && form(() => account.loadOlder(), h("button.quiet", t("Show earlier"))),
    ];
  });
}

/** Lists lines, newest first, under their days. */
export function byDay(wallet, account, lines, badgeOfExport) {
  const days = [];
  for (const line of lines.toReversed()) {
    const name = dayWithin(line.time, account.region.clock.now() ?? Date.now());
    if (days.at(-1)?.name !== name) days.push({ name, rows: [] });
    days.at(-1).rows.push(lineRow(wallet, account, line, badgeOfExport));
  }
  return days.map(({ name, rows }) => [h("h3", name), h("ul.card.rows", rows)]);
}

export const titleOf = ({ kind, refunds = 0 }) => kinds[kind === "exported" && refunds ? "refund_sent" : kind]?.[1] ?? kind;

/** The other party's name, if this device knows one. */
export const nameOn = ({ names }, line) => names.contact(line.counterparty) ?? line.name ?? names.learnt(line.counterparty);

/** What the other party is to a line. An export that came back was sent by nobody else. */
export const relationOf = ({ kind, amount }) => (kind === "returned" ? t("Not delivered to") : amount < 0 ? t("To") : t("From"));

function related({ kind, amount }, name) {
  if (kind === "returned") return rich("not delivered to {name}", { name });
  return amount < 0 ? rich("to {name}", { name }) : rich("from {name}", { name });
}

export function describeMemo({ names }, line) {
  const { kind, amount } = line;
  const memo = memoOn(line);
  if (kind === "limit_set") return describeLimit(memo);
  if (["corrected", "frozen", "thawed"].includes(kind)) return told(memo);
  return !amount && isKey(memo) ? names.describeDevice(memo) : memoWords(memo);
}

function describeLimit(memo) {
  const withSums = memo.replace(new RegExp(`([\\d.]+) ${money.code()}`, "g"), (_, sum) => money.format(Number(sum.replace(".", ""))));
  return told(withSums.replace(/\S+\dZ$/, (time) => moment(Date.parse(time))));
}

function lineRow(wallet, account, line, badgeOfExport) {
  const { address } = account;
  const memo = describeMemo(wallet, line);
  const name = line.amount !== 0 && !line.counterparty?.includes("-0-") && nameOn(wallet, line);
  const party = line.kind === "returned" && !name ? related(line, counterparty(line)).join("") : counterparty(line);
  const sent = ["exported", "returned"].includes(line.kind);
  const href = sent ? link("export", { address, id: line.export }) : link("line", { address, seq: line.seq, history: line.history });
  return h(
    "li",
    h(
      "a.row",
      { href },
      h("span.disc", { class: line.amount > 0 && "good" }, icon(kinds[line.kind]?.[0] ?? "info")),
      h(
        "span.what",
        h("b", titleOf(line), " ", line.kind === "exported" && badgeOfExport?.(line)),
        memo && memoText(memo),
        name && h("span", related(line, h("b", h("bdi", name)))),
        h("small", dotted(clock(line.time), line.amount && party)),
      ),
      line.amount !== 0 && h("b.sum", { class: line.amount > 0 && "good" }, money.signed(line.amount)),
    ),
  );
}

// Account 0 is a treasury, but it also stands for a purse whose number its island has yet to choose. A line that
// an earlier release saved does not say which.
function counterparty({ corrects, purpose, counterparty: booked = "", export: crossed }) {
  const counterparty = corrects?.counterparty ?? booked;
  const [region, number] = counterparty.split("-");
  if (number !== "0") return counterparty;
  if (purpose === "load") return t("Purse on {island}", { island: capital(region) });
  return crossed && !purpose ? capital(region) : t("{island}'s treasury", { island: capital(region) });
}

// "Arrived" is inferred from an export being neither pending nor returned, so both lists must be whole and of one instant.
function exportBadge({ summary, lines, removed }, line, onItsWay) {
  if (lines.some((other) => other.kind === "returned" && other.export === line.export))
    return badge("plain", t("returned"));
  if (onItsWay.has(line.export)) return badge("wait", t("on its way"));
  const sure =
    summary.seq >= line.seq && summary.seq <= lines.at(-1).seq && summary.pending.length === summary.pending_count;
  return sure && !removed && badge("good", t("arrived"));
}
