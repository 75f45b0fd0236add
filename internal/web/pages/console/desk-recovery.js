// @ts-check
// Two registrars give an account to a new phone, or to an heir's. Each scans that phone for herself.

import { checkCard, freeze, readMember, thaw, unconfirmed, whose } from "/console/desk-member.js";
import { bodies, give, protect } from "/console/desk-orders.js";
import { countersign, newPart, Signer } from "/console/spending.js";
import { fromBase64, sha256 } from "/lib/bytes.js";
import { readCodes, viewfinder } from "/lib/camera.js";
import { consentForm } from "/lib/consent.js";
import { h, show } from "/lib/dom.js";
import { fingerprint, isKey } from "/lib/keys.js";
import { facts, field, form, heading, note } from "/lib/parts.js";
import { link, replace } from "/lib/router.js";

/** @typedef {import("/console/sections.js").Console} Console */

const draftLife = 7 * 24 * 60 * 60 * 1000;

/** A key that was typed needs its checksum, or the account might go to a key that nobody holds. @param {Record<string, string>} fields */
async function keyIn({ code, checksum }) {
  const text = code.replace(/[\s\p{Cf}]/gu, "").toLowerCase();
  const [, scanned] = /#add-device\?key=([0-9a-f]{64})(&|$)/.exec(text) ?? [];
  if (scanned) return scanned;
  if (!isKey(text)) throw new Error("That is not the code of a phone that waits for an account.");
  if (checksum.trim().toLowerCase() !== (await sha256(text)).slice(0, 8)) throw new Error("The key does not match the checksum, so one of them is mistyped.");
  return text;
}

/**
 * A card that reads a phone's code, and then shows what `next` makes of it.
 *
 * @param {(fields: Record<string, string>) => Promise<unknown>} next may throw, to have another scanned
 * @param {AbortSignal} signal
 * @param {{ instructions: string, label: string, button: string, withoutCamera: string, more?: Element }} words
 */
export function codeCard(next, signal, { instructions, label, button, withoutCamera, more }) {
  const [view, status, camera] = [viewfinder(), h("p.aside", { role: "status" }), new AbortController()];
  const code = field(label, { name: "code", class: "code", required: true });
  /** @param {Record<string, string>} fields */
  async function take(fields) {
    show(card, await next(fields));
    camera.abort();
  }
  const reader = /** @type {HTMLFormElement} */ (form(take, view, status, code, more, h("button.quiet", button)));
  const card = h("section.card.stack", h("p", instructions), reader);
  /** @param {string} text */
  function found(text) {
    /** @type {HTMLInputElement} */ (code.querySelector("input")).value = text;
    reader.requestSubmit();
  }
  readCodes(view, found, AbortSignal.any([signal, camera.signal])).catch(() => {
    view.hidden = true;
    show(status, `The camera did not start. Allow it, use a scanner that types, or ${withoutCamera}.`);
  });
  return card;
}

/** @param {(key: string) => unknown} next @param {AbortSignal} signal */
const scanCard = (next, signal) =>
  codeCard(async (fields) => next(await keyIn(fields)), signal, {
    instructions: "On the phone, open the wallet and choose “I have lost my phone or my key”. An heir who has a wallet chooses Devices, and “I have inherited an account”. Then show its code to the camera.",
    label: "The phone's code or key",
    more: field("Checksum, if the key is typed", { name: "checksum", class: "code" }),
    button: "Take the key",
    withoutCamera: "type the key and its checksum",
  });

const consentOf = (/** @type {boolean} */ isHeir) =>
  isHeir ? "I have seen proof of the death and of the heir's right, and the heir's phone shows this check code" : "I know this member, and her phone shows this check code";

/** @param {boolean | undefined} isFrozen meanwhile */
const heirsTerms = (isFrozen) =>
  `${isFrozen ? "The account is frozen" : "The account has been thawed, so its old keys can spend"} until the second registrar signs. ` +
  "Then it is closed to payments, and the heir can pay out all that it holds.";

/** @param {Console} app @param {{ address: string, heir?: string }} query @param {AbortSignal} signal */
export async function recover(app, { address, heir }, signal) {
  const held = await readMember(app, address);
  checkCard(held);
  const { network, keys } = app;
  /** @param {string} key @param {string} name the heir's */
  async function sign(key, name) {
    if (heir && !name) throw new Error("Give the heir's name.");
    const { draftID, body } = newPart(bodies.recover(held.account, key, held.last_recovery));
    const draft = await new Signer(network, keys.registrar, network.here.generation).sign(draftID, body, draftLife);
    const noted = bodies.note(heir ? "inheritance" : "recovery", held.account, name, draft);
    if (heir) await freeze(app, held).catch((problem) => problem.cause?.code === "not_copied" || Promise.reject(problem)); // It is in force.
    await give(app, noted);
    if (!signal.aborted) replace("second-registrar", { address });
  }
  const review = (/** @type {string} */ key) =>
    consentForm(
      (/** @type {Record<string, string>} */ { name = "" }) => sign(key, name.trim()),
      { consent: consentOf(Boolean(heir)), signal },
      facts(["Check code", fingerprint(key)]),
      heir && field("The heir's name", { name: "name", required: true }),
      h("p", heir ? heirsTerms(true) : "Every other device is removed from the account."),
      h("button", "Sign as the first registrar"),
    );
  return [heading(heir ? "Hand to an heir" : "Recover to a new phone", link("member", { address })), h("section.card", whose(held)), scanCard(review, signal)];
}

/** @param {Console} app @param {{ address: string }} query @param {AbortSignal} signal */
export async function secondRegistrar(app, { address }, signal) {
  const held = await readMember(app, address);
  checkCard(held);
  const title = [heading("Second registrar", link("member", { address })), h("section.card", whose(held))];
  if (!held.handover) return [title, note("plain", "Nothing waits for a second registrar."), await unconfirmed(app, held)];
  const { by, errand, text, key, order } = held.handover;
  const isHeir = errand === "inheritance";
  const second = app.keys.all.find((/** @type {{ id: string }} */ { id }) => id !== by && app.network.here.registrars.includes(id));
  if (!second)
    return [title, note("wait", "You have signed. Take the phone to another registrar, who finds this member in her own console within seven days."), await unconfirmed(app, held)];

  const outcome = h("div.stack", { role: "status" });
  async function sign() {
    const bytes = await countersign(fromBase64(order), second);
    await protect(app, { address, what: "recovery", bytes, history: held.history });
    if (isHeir) {
      await give(app, bodies.close(held.account)).catch((problem) => problem.code === "account_closed" || Promise.reject(problem));
      await thaw(app, held);
    }
    const back = h("a", { href: link("member", { address }) }, "Back to the member");
    show(outcome, note("good", "The account now has only that phone's key. ", !isHeir && held.frozen && "It is still frozen, until you thaw it. ", back));
  }
  /** @param {string} scanned */
  function review(scanned) {
    if (scanned !== key) throw new Error("That is not the phone that the first registrar scanned. If it is the right one, begin again from the member's page.");
    const details = facts(["Check code", fingerprint(key)], ["Heir", isHeir && text], ["First registrar", fingerprint(by)]);
    return consentForm(sign, { consent: consentOf(isHeir), signal }, details, isHeir && h("p", heirsTerms(held.frozen)), h("button", "Sign as the second registrar"));
  }
  show(outcome, scanCard(review, signal));
  return [title, outcome];
}
