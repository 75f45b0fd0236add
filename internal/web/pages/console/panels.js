// Each panel draws one part of a Watch.

import { alarmNotes } from "/console/alarms.js";
import { contact } from "/console/map.js";
import { versions } from "/console/versions.js";
import { plural } from "/console/words.js";
import { h } from "/lib/dom.js";
import * as money from "/lib/money.js";
import { badge, facts, note } from "/lib/parts.js";
import { count, sentence, span } from "/lib/words.js";

const total = (items, name) => items.reduce((sum, item) => sum + item[name], 0);

const cannotTell = () => note("wait", "Unknown, until a node in touch with the region answers.");

/** A node is up if it answers us or if the best informed node hears it. */
function members({ status, answering }) {
  return (status.nodes ?? []).map((node) => {
    const own = answering.find((other) => other.node === node.id);
    return { ...node, own, up: answering.length > 0 && Boolean(own || node.reachable) };
  });
}

export function alarms(watch) {
  if (watch.silent && watch.dismissed)
    return note("bad", "This key is no longer an operator's or a treasurer's, so the console can see no alarms.");
  if (watch.silent) return note("bad", "No node is answering this console. Any figures below are out of date.");
  if (!watch.status) return [];
  return [
    watch.status.waiting_for && note("bad", h("b", "Payments are waiting. "), sentence(watch.status.waiting_for)),
    watch.secondHand &&
      note("plain", "Only the leader knows which links are up, and it is not answering this console."),
    alarmNotes(members(watch)),
    watch.report?.findings?.map(({ text }) => note("bad", h("b", "Audit: "), sentence(text))),
  ];
}

export function summary(watch) {
  const { status, peers, answering } = watch;
  const raised = answering.length && alarmNotes(members(watch)).length + (watch.report?.findings?.length ?? 0);
  const tile = (name, value, detail) => h("div.card", h("dt", name), h("dd", h("b", value), h("small", detail)));
  const [up, linked] = [members(watch).filter((node) => node.up), peers.filter(({ state }) => state === "linked")];
  const payments = watch.silent ? "Unknown" : status.fenced ? "Read-only" : status.ready ? "Working" : "Waiting";
  // Each node knows only its own alarms.
  const heard = `${answering.length} of ${members(watch).length} nodes answered`;
  const quiet = members(watch).every(({ own }) => own) ? "None" : "Unknown";
  return [
    tile("Payments", payments, answering.length ? `${up.length} of ${members(watch).length} nodes up` : "no node answers"),
    tile(
      "Links",
      watch.secondHand || !watch.current ? "Unknown" : `${linked.length} of ${peers.length}`,
      "islands linked now",
    ),
    tile(
      "Pending exports",
      money.digits(total(peers, "pending_amount")),
      `${money.code()}, in ${plural(total(peers, "pending"), "payment")}`,
    ),
    tile(
      "Held here",
      money.digits(status.balances ?? 0),
      `${money.code()}, in ${plural(status.accounts ?? 0, "account")}`,
    ),
    tile("Alarms", raised ? count(raised) : quiet, heard),
  ];
}

export function nodes(watch) {
  const { status } = watch;
  function node({ id, up, own, applied = 0 }) {
    const [tone, role] = !up
      ? ["bad", watch.answering.length ? "Down" : "Unheard"]
      : own && !own.ready
        ? ["wait", "Waiting"]
        : id === status.leader
          ? ["leader", "Leader"]
          : ["good", "Up"];
    const behind = (status.applied ?? 0) - applied;
    return h(
      `li.${tone}`,
      { title: own?.waiting_for },
      h("b", String(id)),
      h("small", role),
      up && applied > 0 && behind > 1000 && h("small", `−${count(behind)}`),
    );
  }
  const least = (name) => Math.min(...watch.answering.map((own) => own[name] ?? Infinity));
  const [free, days] = [least("disk_free_bytes"), least("disk_days_left")];
  return [
    h("ul.nodes", members(watch).map(node)),
    versions(watch),
    h(
      "p.aside",
      `Term ${status.term ?? 0}`,
      free < Infinity && ` · ${count(free / 1e9)} GB free`,
      days < Infinity && `, about ${plural(Math.round(days), "day")}`,
    ),
  ];
}

export function flood({ backlog, floodStart, status, current, peers }) {
  const ever = facts(
    ["Imported, ever", count(status.imported ?? 0)],
    ["Refused", count(status.refused ?? 0)],
    ["Held by a cap", backlog.held && count(backlog.held)],
  );
  if (!backlog.left)
    return [current ? note("good", "Every export that we know of has been decided.") : cannotTell(), ever];
  const [done, rate] = [backlog.decided - floodStart, status.imports_per_second];
  const waiting = peers.filter((peer) => peer.known > peer.decided);
  const moving = waiting.filter((peer) => !peer.halted && peer.known - peer.decided > (peer.held ?? 0));
  const stopped = waiting.filter((peer) => peer.halted || peer.held);
  function outlook() {
    if (!moving.length) return stopped.some((peer) => peer.halted) ? "halted" : "held by a cap";
    // A rate says nothing of when a boat will come.
    const apart = moving.filter(({ state }) => state === "apart");
    if (apart.length === moving.length) return rate ? "by link or boat" : "waiting for a link or boat";
    return rate ? !stopped.length && !apart.length && `about ${span((1000 * backlog.left) / rate)} left` : "not here yet";
  }
  return [
    h("p.reading", h("b", `${count(backlog.left)} to go`), h("small", outlook())),
    stopped.map(whyStopped),
    h("progress", { value: done, max: done + backlog.left, "aria-label": "Imports decided" }),
    h(
      "p.aside",
      `${count(done)} of ${count(done + backlog.left)} since this console saw it begin`,
      rate >= 1 && `, at ${count(rate)} a second`,
    ),
    ever,
  ];
}

function whyStopped({ title, halted, held, cap }) {
  if (halted) return note("bad", `Trade with ${title} is halted. ${sentence(halted)}`);
  const size = cap === undefined ? "" : ` of ${money.format(cap)}`;
  return note("wait", `The cap${size} on inflow from ${title} holds ${plural(held, "payment")}. The trustees can raise it.`);
}

export function stuck({ peers, status, current }) {
  const waiting = peers.filter((peer) => peer.pending).sort((a, b) => a.oldest_pending - b.oldest_pending);
  if (!waiting.length) return current ? note("good", "Nothing is waiting to leave.") : cannotTell();
  const row = (peer) => [
    peer.title,
    span(status.time - peer.oldest_pending),
    count(peer.pending),
    money.digits(peer.pending_amount),
  ];
  return [
    table(["To", "Oldest", "Exports", money.code()], waiting.slice(0, 6).map(row)),
    waiting.length > 6 && h("p.aside", `And ${waiting.length - 6} younger, in the table of links.`),
  ];
}

export function audit({ report, status, auditIsCurrent }) {
  if (!report) return h("p.aside", "Reading the statements…");
  const late = report.regions.filter(({ missing, stale }) => missing || stale).length;
  const oldest = Math.min(...report.regions.map(({ made }) => made || Infinity));
  let verdict = note(
    "wait",
    `Not exact yet: waiting for ${late ? plural(late, "newer statement") : "newer statements"}.`,
  );
  if (report.exact) verdict = note("good", "Every unit issued is accounted for.");
  if (!auditIsCurrent) verdict = cannotTell();
  if (report.findings?.length || (report.exact && report.difference)) verdict = note("bad", "The books do not agree.");
  return [
    verdict,
    facts(
      ["Issued", money.digits(report.issued)],
      ["In balances", money.digits(report.balances)],
      ["In flight", money.digits(report.in_flight)],
      ["Booked as lost", report.loss && money.digits(report.loss)],
      ["Difference", money.digits(report.difference)],
      ["Oldest statement", oldest < Infinity && `${span(status.time - oldest)} ago`],
    ),
  ];
}

export function peers({ peers, status }) {
  const states = {
    halted: ["bad", "Halted"],
    apart: ["wait", "No link"],
    unknown: ["plain", "Unknown"],
    linked: ["good", "Linked"],
    idle: ["plain", "Nothing to send"],
  };
  const urgency = ({ state }) => Object.keys(states).indexOf(state);
  const amount = (value) => (value ? money.digits(value) : "–");
  const row = (peer) => [
    peer.title,
    peer.paused && !peer.halted ? badge("plain", "Paused") : badge(...states[peer.state]),
    contact(peer, status.time),
    amount(peer.pending_amount),
    peer.pending ? span(status.time - peer.oldest_pending) : "–",
    peer.stated ? [money.digits(peer.inbound), h("small", ` as of ${span(status.time - peer.stated)} ago`)] : "Unknown",
  ];
  return table(
    ["Island", "Link", "Last message", "Pending out", "Oldest", "In flight to us"],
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
