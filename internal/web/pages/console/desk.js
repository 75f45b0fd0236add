// @ts-check
// The registrar's desk: finding a member, and the record of who has looked.

import { forgotten, letGo, search } from "/console/desk-orders.js";
import { plural } from "/console/words.js";
import { h, show } from "/lib/dom.js";
import { fingerprint } from "/lib/keys.js";
import { badge, field, form, heading, note } from "/lib/parts.js";
import { link, replace } from "/lib/router.js";
import { poll } from "/lib/wait.js";
import { capital, count, moment } from "/lib/words.js";

/** @typedef {import("/console/sections.js").Console} Console */
/** @typedef {{ address: string, name?: string, number?: string, phone?: string, state: string, frozen?: boolean }} Member */
/** @typedef {{ number: number, time: number, by: string, with?: string, errand: string, address?: string, name?: string, text?: string }} Note */

/** @param {Member} member */
const memberRow = ({ address, name, number, phone, state, frozen }) =>
  h(
    "li",
    h(
      "a.row",
      { href: link("member", { address }) },
      h("span.what", h("b", h("bdi", name ?? "No name")), h("small", h("bdi", [number && `No. ${number}`, phone, address].filter(Boolean).join(" · ")))),
      h("span.end", frozen && state === "closed" && badge("bad", "Frozen"), " ", state !== "open" && badge("bad", capital(state))),
    ),
  );

/**
 * Asks until the region has answered, since one that has just been restored is often busy, and no warning reads as no loss.
 *
 * @param {Console} app
 * @param {AbortSignal} signal
 * @param {(lost: import("/console/desk-orders.js").Kept[]) => unknown} onAnswer
 * @param {(problem: Error) => unknown} onProblem
 */
function watchForgotten(app, signal, onAnswer, onProblem) {
  poll(signal, 2000, async () => {
    try {
      onAnswer(await forgotten(app));
      return true;
    } catch (problem) {
      onProblem(/** @type {Error} */ (problem));
      return false;
    }
  });
}

/** @param {Console} app @param {AbortSignal} signal */
export function deskBadge(app, signal) {
  const element = h("span");
  watchForgotten(app, signal, ({ length }) => show(element, length > 0 && badge("bad", `${length} forgotten`)), console.debug);
  return element;
}

/** @param {Console} app @param {AbortSignal} signal */
function forgottenNotes(app, signal) {
  const element = h("div.stack");
  /** @param {import("/console/desk-orders.js").Kept} kept */
  const warning = (kept) => [
    note("bad", `The island was restored, and has forgotten the ${kept.what} of `, h("a", { href: link("member", { address: kept.address }) }, kept.address), ". Give it again."),
    form(() => letGo(app, kept).then(() => replace("desk")), h("button.quiet", "It is no longer needed")),
  ];
  watchForgotten(app, signal, (lost) => show(element, lost.map(warning)), ({ message }) => show(element, note("wait", message)));
  return element;
}

/** @param {Console} app @param {unknown} _ @param {AbortSignal} signal */
export function desk(app, _, signal) {
  const results = h("div.stack", { "aria-live": "polite" });
  /** @param {Record<string, string>} fields */
  async function find({ words }) {
    show(results);
    const typed = words.replace(/\s+/g, " ").trim();
    // An address needs no search, so a lost phone can be frozen even while nothing can be put on record.
    if (new RegExp(`^${app.network.here.name}-\\d+-\\w{4}$`, "i").test(typed)) return location.assign(link("member", { address: typed.toLowerCase() }));
    /** @type {{ members: Member[], count: number }} */
    const found = await search(app, typed);
    show(
      results,
      h("p", `${plural(found.count, "member")} found.`, found.count > found.members.length && ` These are ${count(found.members.length)}. Give more of the name, or a number.`),
      found.count > 0 && h("ul.card.rows", found.members.map(memberRow)),
    );
  }
  return [
    heading("Members"),
    forgottenNotes(app, signal),
    h(
      "section.card",
      form(
        find,
        field("Name, member number, phone or address", { name: "words", type: "search", required: true, autofocus: true }, "Each search is recorded, with your key."),
        h("button", "Find"),
      ),
    ),
    results,
    h("div.buttons", h("a.button.quiet", { href: "#claim" }, "Accept a claim"), h("a.button.quiet", { href: "#invitations" }, "Invitations")),
  ];
}

/** @type {Record<string, string>} */
const errands = {
  claimed: "Claimed by letter",
  search: "Searched for",
  statement: "Read a statement",
  recovery: "Began a recovery",
  inheritance: "Began an inheritance",
  withdrawal: "Withdrew the hand-over of",
  recovered: "Gave a new key to",
  frozen: "Froze",
  thawed: "Thawed",
  closed: "Closed",
  budgeted: "Set a budget",
};

/** @param {Console} app @param {{ before?: string }} query */
export async function record({ network, keys }, { before }) {
  /** @type {{ notes: Note[], more: boolean }} */
  const { notes, more } = await network.here.ask(`/v1/notes?before=${Number(before ?? 0)}`, { key: keys.approver });
  /** @param {Note} noted */
  const row = ({ time, by, with: second, errand, address, name, text }) =>
    h(
      "li.row",
      h(
        "span.what",
        h("b", errands[errand], text && [": ", h("bdi", text)]),
        address && h("small", h("bdi", name), ` ${address}`),
        h("small", `${moment(time)} · registrar ${fingerprint(by)}`, second && ` and registrar ${fingerprint(second)}`),
      ),
    );
  return [
    heading("Registrars' record"),
    notes.length ? h("ul.card.rows", notes.map(row)) : note("plain", "No registrar has searched yet."),
    more && h("a.button.quiet", { href: link("record", { before: notes.at(-1)?.number }) }, "Earlier"),
  ];
}
