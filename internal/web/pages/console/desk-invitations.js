// @ts-check

import { ask, bodies, give } from "/console/desk-orders.js";
import { plural } from "/console/words.js";
import { h, show } from "/lib/dom.js";
import { fingerprint } from "/lib/keys.js";
import { badge, form, heading, note } from "/lib/parts.js";
import { fold } from "/lib/period.js";
import { link } from "/lib/router.js";
import { count, moment } from "/lib/words.js";

/** @typedef {import("/console/sections.js").Console} Console */
/** @typedef {{ key: string, name: string, by: string[], until?: number, state: string, opened?: string }} Invitation */

const mostShown = 100;

/** In the order in which they are listed. @type {Record<string, [tone: string, words: string]>} */
const states = { open: ["wait", "Open"], used: ["good", "Used"], ended: ["plain", "Ended"] };

/** @param {Console} app @param {unknown} _ @param {AbortSignal} signal */
export async function invitations(app, _, signal) {
  /** @type {Invitation[]} */
  const all = [];
  for (let more = true; more && !signal.aborted; ) {
    const page = await ask(app, `invitations?limit=1000&after=${all.at(-1)?.key ?? ""}`);
    all.push(...page.invitations);
    ({ more } = page);
  }
  const rank = (/** @type {Invitation} */ { state }) => Object.keys(states).indexOf(state);
  const listed = all.map((invited) => ({ invited, folded: fold(invited.name) }));
  listed.sort((a, b) => rank(a.invited) - rank(b.invited) || Number(a.folded > b.folded) - Number(a.folded < b.folded));

  const list = h("div.stack");
  const filter = /** @type {HTMLInputElement} */ (h("input", { type: "search", oninput: draw }));
  /** @param {Invitation} invited */
  async function withdraw(invited) {
    await give(app, bodies.withdraw(invited.key));
    invited.state = "ended";
    draw();
  }
  /** @param {Invitation} invited */
  function row(invited) {
    const { name, by, until, state, opened } = invited;
    return h(
      "li.row",
      h(
        "span.what",
        h("b", h("bdi", name), " ", badge(...states[state])),
        h("small", `By registrar ${fingerprint(by[0])}`, state === "open" && until && `, until ${moment(until)}`),
      ),
      opened && h("a", { href: link("member", { address: opened }) }, opened),
      state === "open" && form(() => withdraw(invited), h("button.quiet", { "aria-label": `Withdraw the invitation of ${name}` }, "Withdraw")),
    );
  }
  function draw() {
    const words = fold(filter.value).split(/\s+/);
    const hits = listed.filter(({ folded }) => words.every((word) => folded.includes(word)));
    // Rows that look alike may be two invitations, so none is kept.
    show(list);
    show(
      list,
      h("p", { role: "status" }, `${plural(hits.length, "invitation")}.`, hits.length > mostShown && ` These are the first ${count(mostShown)}.`),
      hits.length > 0 && h("ul.card.rows", hits.slice(0, mostShown).map(({ invited }) => row(invited))),
    );
  }
  draw();
  return [heading("Invitations", "#desk"), all.length ? [h("label.field", h("span", "Find by name"), filter), list] : note("plain", "Nobody has been invited.")];
}
