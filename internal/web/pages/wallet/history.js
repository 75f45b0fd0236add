import { h, live } from "/lib/dom.js";
import { icon } from "/lib/icons.js";
import { isKey } from "/lib/keys.js";
import { memoOn } from "/lib/mistakes.js";
import * as money from "/lib/money.js";
import { badge, form, memoText } from "/lib/parts.js";
import { link } from "/lib/router.js";
import { capital, clock, dayWithin, moment } from "/lib/words.js";

// For each kind of line: its icon, and its title.
const kinds = {
  issued: ["in", "Issued"],
  paid: ["out", "Paid"],
  collected: ["out", "Collected under a mandate"],
  received: ["in", "Received"],
  exported: ["boat", "Sent"],
  imported: ["boat", "Received"],
  moved_in: ["boat", "Moved here"],
  returned: ["returned", "Returned"],
  refund_sent: ["returned", "Refund given"],
  refund_received: ["returned", "Refund"],
  corrected: ["info", "Corrected by the trustees"],
  key_added: ["key", "Device added"],
  key_revoked: ["key", "Device removed"],
  limit_set: ["key", "Daily limit"],
  inspected: ["info", "Statement read by a registrar"],
  recovered: ["key", "Recovered by the registrars"],
  frozen: ["alert", "Account frozen"],
  thawed: ["check", "Account thawed"],
  closed: ["alert", "Account closed"],
};

const underWay = { pending: "Waiting to hear", held: "Held by a cap", cancelling: "Asked to cancel" };

/** For a purse, what has left it. For home, what has left any of the member's accounts. */
export function pendingExports({ names }, holdings, account, signal) {
  // The balance has been read, and not yet the lines that would show an arrival.
  const mayBeHere = ({ payee }) => payee === account.address && !account.moves.isLevel;
  const row = ({ from, ...sent }) =>
    h(
      "li",
      h(
        "a.row",
        { href: link("export", { address: from.address, id: sent.id }) },
        h("span.disc.wait", icon("boat")),
        h(
          "span.what",
          h("b", `To ${capital(sent.region)}`, from.address !== account.address && `, from your purse on ${capital(from.region)}`),
          h("small", underWay[sent.held ? "held" : sent.state]),
          mayBeHere(sent) && h("small", "It may have arrived, and be in the balance above."),
          sent.memo && memoText(sent.memo),
          sent.payee && sent.purpose !== "homecoming" && h("small", h("bdi", names.of(sent.payee) ?? sent.payee)),
        ),
        h("b.sum", money.digits(sent.amount)),
      ),
    );
  return live(h("section.stack"), holdings, signal, () => {
    const { pending = [], pending_count: all = 0, home } = account.summary ?? {};
    const shown = holdings.sums.underWay.filter(({ from }) => !home || from.address === account.address);
    return (
      shown.length > 0 && [
        h("h2", "On its way"),
        h("ul.card.rows", shown.map(row)),
        all > pending.length && h("p.aside", `And ${all - pending.length} more.`),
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
      (lines.length > 0 || account.contact === "live") && h("h2", "History"),
      isSaved && lines.length > 0 && h("p.aside", "As this device last saw it. Newer lines may be missing."),
      byDay(wallet, account, lines, (line) => !isSaved && exportBadge(account, line, onItsWay)),
      account.contact === "live" && !lines.length && h("p.aside", "Nothing yet. Choose Receive to show your address."),
      account.hasOlder && form(() => account.loadOlder(), h("button.quiet", "Show earlier")),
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
export const relationOf = ({ kind, amount }) => (kind === "returned" ? "not delivered to" : amount < 0 ? "to" : "from");

export function describeMemo({ names }, line) {
  const { kind, amount } = line;
  const memo = memoOn(line);
  if (kind === "limit_set") return memo.replace(/\S+Z$/, (time) => moment(Date.parse(time)));
  return !amount && isKey(memo) ? names.describeDevice(memo) : memo;
}

function lineRow(wallet, account, line, badgeOfExport) {
  const { address } = account;
  const memo = describeMemo(wallet, line);
  const name = line.amount !== 0 && !line.counterparty?.includes("-0-") && nameOn(wallet, line);
  const party = line.kind === "returned" && !name ? `${relationOf(line)} ${counterparty(line)}` : counterparty(line);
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
        name && h("span", `${relationOf(line)} `, h("b", h("bdi", name))),
        h("small", [clock(line.time), line.amount && party].filter(Boolean).join(" · ")),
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
  if (purpose === "load") return `Purse on ${capital(region)}`;
  return crossed && !purpose ? capital(region) : `${capital(region)}'s treasury`;
}

// "Arrived" is inferred from an export being neither pending nor returned, so both lists must be whole and of one instant.
function exportBadge({ summary, lines, removed }, line, onItsWay) {
  if (lines.some((other) => other.kind === "returned" && other.export === line.export))
    return badge("plain", "returned");
  if (onItsWay.has(line.export)) return badge("wait", "on its way");
  const sure =
    summary.seq >= line.seq && summary.seq <= lines.at(-1).seq && summary.pending.length === summary.pending_count;
  return sure && !removed && badge("good", "arrived");
}
