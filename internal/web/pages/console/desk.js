// @ts-check
// The registrar's desk: finding a member, and the record of who has looked.

import { forgotten, letGo, search } from "/console/desk-orders.js";
import { h, show } from "/lib/dom.js";
import { fingerprint } from "/lib/keys.js";
import { badge, field, form, heading, note } from "/lib/parts.js";
import { link, replace } from "/lib/router.js";
import { poll } from "/lib/wait.js";
import { count, dotted, moment, plural, rich, t, typedCode } from "/lib/words.js";

/** @typedef {import("/console/sections.js").Console} Console */
/** @typedef {{ address: string, name?: string, number?: string, phone?: string, state: string }} Member */
/** @typedef {{ number: number, time: number, by: string, errand: string, address?: string, name?: string, text?: string }} Note */

/** @param {Member} member */
const memberRow = ({ address, name, number, phone, state }) =>
  h(
    "li",
    h(
      "a.row",
      { href: link("member", { address }) },
      h("span.what", h("b", h("bdi", name ?? t("No name"))), h("small", dotted(number && t("No. {number}", { number }), phone, address))),
      state !== "open" && badge("bad", state === "closed" ? t("Closed") : t("Frozen")),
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
  watchForgotten(app, signal, ({ length }) => show(element, length > 0 && badge("bad", t("{number} forgotten", { number: length }))), console.debug);
  return element;
}

/** @param {Console} app @param {AbortSignal} signal */
function forgottenNotes(app, signal) {
  const element = h("div.stack");
  /** @param {import("/console/desk-orders.js").Kept} kept */
  const warning = (kept) => [
    note("bad", whatWasForgotten(kept.what, h("a.code", { href: link("member", { address: kept.address }) }, kept.address))),
    form(() => letGo(app, kept).then(() => replace("desk")), h("button.quiet", t("It is no longer needed"))),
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
    const isName = /\p{L}/u.test(words) && !words.includes("-"); // Only a name may have been saved with other digits.
    const typed = (isName ? words : typedCode(words)).replace(/\s+/g, " ").trim();
    // An address needs no search, so a lost phone can be frozen even while nothing can be put on record.
    if (new RegExp(`^${app.network.here.name}-\\d+-\\w{4}$`, "i").test(typed)) return location.assign(link("member", { address: typed.toLowerCase() }));
    /** @type {{ members: Member[], count: number }} */
    const found = await search(app, typed);
    show(
      results,
      h("p", plural(found.count, "{count} member found.", "{count} members found."), found.count > found.members.length && [" ", t("These are {number}. Give more of the name, or a number.", { number: count(found.members.length) })]),
      found.count > 0 && h("ul.card.rows", found.members.map(memberRow)),
    );
  }
  return [
    heading(t("Members")),
    forgottenNotes(app, signal),
    h(
      "section.card",
      form(
        find,
        field(t("Name, member number, phone or address"), { name: "words", type: "search", required: true, autofocus: true }, t("Each search is recorded, with your key.")),
        h("button", t("Find")),
      ),
    ),
    results,
    h("a.button.quiet", { href: "#invitations" }, t("Invitations")),
  ];
}

const whatWasForgotten = (/** @type {string} */ what, /** @type {Element} */ address) =>
  what === "freeze"
    ? rich("The island was restored, and has forgotten the freeze of {address}. Give it again.", { address })
    : rich("The island was restored, and has forgotten the recovery of {address}. Give it again.", { address });

/** @type {Record<string, string>} */
const errands = { search: t("Searched for"), statement: t("Read a statement"), recovery: t("Began a recovery"), inheritance: t("Began an inheritance") };

/** @param {Console} app @param {{ before?: string }} query */
export async function record({ network, keys }, { before }) {
  /** @type {{ notes: Note[], more: boolean }} */
  const { notes, more } = await network.here.ask(`/v1/notes?before=${Number(before ?? 0)}`, { key: keys.approver });
  /** @param {Note} noted */
  const row = ({ time, by, errand, address, name, text }) =>
    h(
      "li.row",
      h(
        "span.what",
        h("b", errands[errand], text && [": ", h("bdi", text)]),
        address && h("small", h("bdi", name), ` ${address}`),
        h("small", t("{time} · registrar {key}", { time: moment(time), key: fingerprint(by) })),
      ),
    );
  return [
    heading(t("Registrars' record")),
    notes.length ? h("ul.card.rows", notes.map(row)) : note("plain", t("No registrar has searched yet.")),
    more && h("a.button.quiet", { href: link("record", { before: notes.at(-1)?.number }) }, t("Earlier")),
  ];
}
