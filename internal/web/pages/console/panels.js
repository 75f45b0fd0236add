// Each panel draws one part of a Watch.

import { alarmNotes } from "/console/alarms.js";
import { contact } from "/console/map.js";
import { versions } from "/console/versions.js";
import { h } from "/lib/dom.js";
import * as money from "/lib/money.js";
import { badge, facts, note } from "/lib/parts.js";
import { count, dot, isolate, plural, sentence, span, t } from "/lib/words.js";

const total = (items, name) => items.reduce((sum, item) => sum + item[name], 0);

const cannotTell = () => note("wait", t("Unknown, until a node in touch with the region answers."));

/** A node is up if it answers us or if the best informed node hears it. */
function members({ status, answering }) {
  return (status.nodes ?? []).map((node) => {
    const own = answering.find((other) => other.node === node.id);
    return { ...node, own, up: answering.length > 0 && Boolean(own || node.reachable) };
  });
}

export function alarms(watch) {
  if (watch.silent && watch.dismissed)
    return note("bad", t("This key is no longer an operator's or a treasurer's, so the console can see no alarms."));
  if (watch.silent) return note("bad", t("No node is answering this console. Any figures below are out of date."));
  if (!watch.status) return [];
  return [
    watch.status.waiting_for && note("bad", h("b", t("Payments are waiting."), " "), sentence(watch.status.waiting_for)),
    watch.secondHand &&
      note("plain", t("Only the leader knows which links are up, and it is not answering this console.")),
    alarmNotes(members(watch)),
    watch.report?.findings?.map(({ text }) => note("bad", h("b", t("Audit:"), " "), sentence(text))),
  ];
}

export function summary(watch) {
  const { status, peers, answering } = watch;
  const raised = new Set(answering.flatMap(({ alarms = [] }) => alarms.map(({ detail }) => detail))).size;
  const tile = (name, value, detail) => h("div.card", h("dt", name), h("dd", h("b", value), h("small", detail)));
  const [up, linked] = [members(watch).filter((node) => node.up), peers.filter(({ state }) => state === "linked")];
  const payments = watch.silent ? t("Unknown") : status.fenced ? t("Read-only") : status.ready ? t("Working") : t("Waiting");
  // Each node knows only its own alarms.
  const heard = t("{number} of {total} nodes answered", { number: answering.length, total: members(watch).length });
  const quiet = members(watch).every(({ own }) => own) ? t("None") : t("Unknown");
  return [
    tile(t("Payments"), payments, answering.length ? t("{number} of {total} nodes up", { number: up.length, total: members(watch).length }) : t("no node answers")),
    tile(
      t("Links"),
      watch.secondHand || !watch.current ? t("Unknown") : t("{number} of {total}", { number: linked.length, total: peers.length }),
      t("islands linked now"),
    ),
    tile(
      t("Pending exports"),
      money.digits(total(peers, "pending_amount")),
      plural(total(peers, "pending"), "{currency}, in {count} payment", "{currency}, in {count} payments", { currency: money.code() }),
    ),
    tile(
      t("Held here"),
      money.digits(status.balances ?? 0),
      plural(status.accounts ?? 0, "{currency}, in {count} account", "{currency}, in {count} accounts", { currency: money.code() }),
    ),
    tile(t("Alarms"), raised ? count(raised) : quiet, heard),
  ];
}

export function nodes(watch) {
  const { status } = watch;
  function node({ id, up, own, applied = 0 }) {
    const [tone, role] = !up
      ? ["bad", watch.answering.length ? t("Down") : t("Unheard")]
      : own && !own.ready
        ? ["wait", t("Waiting")]
        : id === status.leader
          ? ["leader", t("Leader")]
          : ["good", t("Up")];
    const behind = (status.applied ?? 0) - applied;
    return h(
      `li.${tone}`,
      { title: own?.waiting_for },
      h("b", count(id)),
      h("small", role),
      up && applied > 0 && behind > 1000 && h("small", isolate(`−${count(behind)}`)),
    );
  }
  const least = (name) => Math.min(...watch.answering.map((own) => own[name] ?? Infinity));
  const [free, days] = [least("disk_free_bytes"), least("disk_days_left")];
  return [
    h("ul.nodes", members(watch).map(node)),
    versions(watch),
    h(
      "p.aside",
      t("Term {number}", { number: status.term ?? 0 }),
      free < Infinity && [dot, t("{number} GB free", { number: count(free / 1e9) })],
      days < Infinity && [dot, plural(Math.round(days), "about {count} day", "about {count} days")],
    ),
  ];
}

export function flood({ backlog, floodStart, status, current, peers }) {
  const ever = facts(
    [t("Imported, ever"), count(status.imported ?? 0)],
    [t("Refused"), count(status.refused ?? 0)],
    [t("Held by a cap"), backlog.held && count(backlog.held)],
  );
  if (!backlog.left)
    return [current ? note("good", t("Every export that we know of has been decided.")) : cannotTell(), ever];
  const [done, rate] = [backlog.decided - floodStart, status.imports_per_second];
  const waiting = peers.filter((peer) => peer.known > peer.decided);
  const moving = waiting.filter((peer) => !peer.halted && peer.known - peer.decided > (peer.held ?? 0));
  const stopped = waiting.filter((peer) => peer.halted || peer.held);
  function outlook() {
    if (!moving.length) return stopped.some((peer) => peer.halted) ? t("halted") : t("held by a cap");
    if (rate) return !stopped.length && t("about {duration} left", { duration: span((1000 * backlog.left) / rate) });
    return moving.every(({ state }) => state === "apart") ? t("waiting for a link or boat") : t("not here yet");
  }
  return [
    h("p.reading", h("b", t("{number} to go", { number: count(backlog.left) })), h("small", outlook())),
    stopped.map(whyStopped),
    h("progress", { value: done, max: done + backlog.left, "aria-label": t("Imports decided") }),
    h(
      "p.aside",
      t("{number} of {total} since this console saw it begin", { number: count(done), total: count(done + backlog.left) }),
      rate >= 1 && [dot, t("{number} a second", { number: count(rate) })],
    ),
    ever,
  ];
}

function whyStopped({ title, halted, held, cap }) {
  if (halted) return note("bad", t("Trade with {island} is halted. {reason}", { island: title, reason: sentence(halted) }));
  if (cap === undefined) return note("wait", plural(held, "The cap on inflow from {island} holds {count} payment. The trustees can raise it.", "The cap on inflow from {island} holds {count} payments. The trustees can raise it.", { island: title }));
  return note("wait", plural(held, "The cap of {amount} on inflow from {island} holds {count} payment. The trustees can raise it.", "The cap of {amount} on inflow from {island} holds {count} payments. The trustees can raise it.", { amount: money.format(cap), island: title }));
}

export function stuck({ peers, status, current }) {
  const waiting = peers.filter((peer) => peer.pending).sort((a, b) => a.oldest_pending - b.oldest_pending);
  if (!waiting.length) return current ? note("good", t("Nothing is waiting to leave.")) : cannotTell();
  const row = (peer) => [
    peer.title,
    span(status.time - peer.oldest_pending),
    count(peer.pending),
    money.digits(peer.pending_amount),
  ];
  return [
    table([t("To"), t("Oldest"), t("Exports"), money.code()], waiting.slice(0, 6).map(row)),
    waiting.length > 6 && h("p.aside", t("And {number} younger, in the table of links.", { number: waiting.length - 6 })),
  ];
}

export function audit({ report, status, auditIsCurrent }) {
  if (!report) return h("p.aside", t("Reading the statements…"));
  const late = report.regions.filter(({ missing, stale }) => missing || stale).length;
  const oldest = Math.min(...report.regions.map(({ made }) => made || Infinity));
  let verdict = note(
    "wait",
    late ? plural(late, "Not exact yet: waiting for {count} newer statement.", "Not exact yet: waiting for {count} newer statements.") : t("Not exact yet: waiting for newer statements."),
  );
  if (report.exact) verdict = note("good", t("Every unit issued is accounted for."));
  if (!auditIsCurrent) verdict = cannotTell();
  if (report.findings?.length || (report.exact && report.difference)) verdict = note("bad", t("The books do not agree."));
  return [
    verdict,
    facts(
      [t("Issued"), money.digits(report.issued)],
      [t("In balances"), money.digits(report.balances)],
      [t("In flight"), money.digits(report.in_flight)],
      [t("Booked as lost"), report.loss && money.digits(report.loss)],
      [t("Difference"), money.digits(report.difference)],
      [t("Oldest statement"), oldest < Infinity && t("{duration} ago", { duration: span(status.time - oldest) })],
    ),
  ];
}

export function peers({ peers, status }) {
  const states = {
    halted: ["bad", t("Halted")],
    apart: ["wait", t("No link")],
    unknown: ["plain", t("Unknown")],
    linked: ["good", t("Linked")],
    idle: ["plain", t("Nothing to send")],
  };
  const urgency = ({ state }) => Object.keys(states).indexOf(state);
  const amount = (value) => (value ? money.digits(value) : "–");
  const row = (peer) => [
    peer.title,
    peer.paused && !peer.halted ? badge("plain", t("Paused")) : badge(...states[peer.state]),
    contact(peer, status.time),
    amount(peer.pending_amount),
    peer.pending ? span(status.time - peer.oldest_pending) : "–",
    peer.stated ? [money.digits(peer.inbound), h("small", " ", t("as of {duration} ago", { duration: span(status.time - peer.stated) }))] : t("Unknown"),
  ];
  return table(
    [t("Island"), t("Link"), t("Last contact"), t("Pending out"), t("Oldest"), t("In flight to us")],
    peers.sort((a, b) => urgency(a) - urgency(b)).map(row),
  );
}

function table(columns, rows) {
  return h(
    "table",
    h(
      "thead",
      h(
        "tr",
        columns.map((name) => h("th", { scope: "col" }, name)),
      ),
    ),
    h(
      "tbody",
      rows.map(([name, ...cells]) =>
        h(
          "tr",
          h("th", { scope: "row" }, name),
          cells.map((cell) => h("td", cell)),
        ),
      ),
    ),
  );
}
