import { h, live } from "/lib/dom.js";
import { icon } from "/lib/icons.js";
import { fingerprint, isKey } from "/lib/keys.js";
import { t } from "/lib/language.js";
import * as money from "/lib/money.js";
import { badge, form, memoText } from "/lib/parts.js";
import { link } from "/lib/router.js";
import { capital, clock, day } from "/lib/words.js";

// For each kind of line: its icon, and its title.
const kinds = {
  issued: ["in", t`Issued`],
  paid: ["out", t`Paid`],
  received: ["in", t`Received`],
  exported: ["boat", t`Sent`],
  imported: ["boat", t`Received`],
  moved_in: ["boat", t`Moved here`],
  returned: ["returned", t`Returned`],
  refund_sent: ["returned", t`Refund given`],
  refund_received: ["returned", t`Refund`],
  corrected: ["info", t`Corrected by the trustees`],
  key_added: ["key", t`Device added`],
  key_revoked: ["key", t`Device removed`],
  key_limited: ["key", t`Daily limit set`],
  recovered: ["key", t`Recovered by the registrars`],
  frozen: ["alert", t`Account frozen`],
  thawed: ["check", t`Account thawed`],
  closed: ["alert", t`Account closed`],
};

const underWay = { pending: t`Waiting to hear`, held: t`Held by a cap`, cancelling: t`Asked to cancel` };

export function pendingExports(account, signal) {
  const row = (sent) =>
    h(
      "li",
      h(
        "a.row",
        { href: link("export", { address: account.address, id: sent.id }) },
        h("span.disc.wait", icon("boat")),
        h("span.what", h("b", t`To ${capital(sent.region)}`), h("small", underWay[sent.held ? "held" : sent.state])),
        h("b.sum", money.digits(sent.amount)),
      ),
    );
  return live(h("section.stack"), account, signal, () => {
    const { pending = [], pending_count: all } = account.summary ?? {};
    return (
      pending.length > 0 && [
        h("h2", t`On its way`),
        h("ul.card.rows", pending.map(row)),
        all > pending.length && h("p.aside", t`And ${all - pending.length} more.`),
      ]
    );
  });
}

export function history(wallet, account, signal) {
  return live(h("section.stack"), [account, wallet.people], signal, () => {
    const days = [];
    for (const line of account.recent.toReversed()) {
      if (days.at(-1)?.name !== day(line.time)) days.push({ name: day(line.time), rows: [] });
      days.at(-1).rows.push(lineRow(wallet, account, line));
    }
    return [
      (days.length > 0 || account.contact === "live") && h("h2", t`History`),
      days.map(({ name, rows }) => [h("h3", name), h("ul.card.rows", rows)]),
      account.contact === "live" && !days.length && h("p.aside", t`Nothing yet. Choose Receive to show your address.`),
      account.hasOlder && form(() => account.loadOlder(), h("button.quiet", t`Show earlier`)),
    ];
  });
}

function lineRow(wallet, account, line) {
  const [sign, title] = kinds[line.kind] ?? ["info", line.kind];
  const memo = !line.amount && isKey(line.memo) ? (wallet.devices.of(line.memo) ?? fingerprint(line.memo)) : line.memo;
  const sent = ["exported", "returned"].includes(line.kind);
  const person = line.amount !== 0 && isMember(line.counterparty) && line.counterparty;
  // This device's own payment by code may have no name either. Asking would cost the node what the code had saved it.
  const paidElsewhere = person && line.kind === "paid" && !wallet.outbox.get(line.order);
  if (paidElsewhere && account.contact === "live") wallet.people.wonder(account.region, person);
  const href = sent
    ? link("export", { address: account.address, id: line.export })
    : person && link("contact", { address: person });
  return h(
    "li",
    h(
      href ? "a.row" : "div.row",
      { href },
      h("span.disc", { class: line.amount > 0 && "good" }, icon(sign)),
      h(
        "span.what",
        h("b", title, " ", line.kind === "exported" && exportBadge(account, line)),
        memo && memoText(memo),
        h("small", clock(line.time), line.amount !== 0 && [" · ", h("bdi", counterparty(wallet.people, line))]),
      ),
      line.amount !== 0 && h("b.sum", { class: line.amount > 0 && "good" }, money.signed(line.amount)),
    ),
  );
}

// Account 0 is a treasury, but it also stands for a purse whose number its island has yet to choose.
const isMember = (address = "") => /-[1-9]\d*-/.test(address);

function counterparty(people, { counterparty: address, name, export: crossed }) {
  if (!address) return undefined;
  if (isMember(address)) return people.nameOf(address) ?? name ?? address;
  const [region] = address.split("-");
  return crossed ? capital(region) : t`${capital(region)}'s treasury`;
}

// "Arrived" is inferred from an export being neither pending nor returned, so both lists must be whole and of one instant.
function exportBadge({ summary, recent: lines }, line) {
  if (lines.some((other) => other.kind === "returned" && other.export === line.export))
    return badge("plain", t`returned`);
  if (summary.pending.some(({ id }) => id === line.export)) return badge("wait", t`on its way`);
  const sure =
    summary.seq >= line.seq && summary.seq <= lines.at(-1).seq && summary.pending.length === summary.pending_count;
  return sure && badge("good", t`arrived`);
}
