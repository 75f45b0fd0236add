// @ts-check
// One registrar accepts the claim that a member has made with her letter.

import { checkCard, readMember, whose } from "/console/desk-member.js";
import { bodies, give } from "/console/desk-orders.js";
import { codeCard } from "/console/desk-recovery.js";
import { consentForm } from "/lib/consent.js";
import { h, show } from "/lib/dom.js";
import { fingerprint } from "/lib/keys.js";
import { parseClaim } from "/lib/letters.js";
import { facts, heading, note } from "/lib/parts.js";
import { replace } from "/lib/router.js";

/** @param {import("/console/sections.js").Console} app @param {unknown} _ @param {AbortSignal} signal */
export function claim(app, _, signal) {
  const outcome = h("div.stack", { role: "status" });
  /** @param {import("/console/desk-member.js").Held} held */
  const done = ({ name, frozen }) => [
    note("good", "That phone now has the account of ", h("bdi", name), ". ", frozen && "It is still frozen, until you thaw it."),
    h("button", { onclick: () => replace("claim") }, "Next member"),
  ];
  /** @param {Record<string, string>} fields */
  async function review({ code }) {
    const { address, key, proof } = parseClaim(code);
    const held = await readMember(app, address);
    if (held.claimed_by === key) return done(held);
    if (!held.unclaimed) throw new Error("That account already has another key. If it is not hers, freeze the account, and recover it with a second registrar.");
    checkCard(held);
    async function accept() {
      // An earlier try may have got through.
      await give(app, bodies.claim(held.account, key, proof)).catch(async (problem) => (await readMember(app, address)).claimed_by === key || Promise.reject(problem));
      outcome.replaceChildren(...done(held));
    }
    const consent = "I have seen proof that she is this member, besides her letter, and her phone shows this check code";
    return consentForm(accept, { consent, signal }, whose(held), facts(["Check code", fingerprint(key)]), h("button", "Give her the account"));
  }
  const instructions = "On her phone, the member chooses “I have a letter about my account”, and types its secret herself. Do not look at it. Then show her code to the camera.";
  show(outcome, codeCard(review, signal, { instructions, label: "The phone's code", button: "Take the code", withoutCamera: "recover the account with a second registrar" }));
  return [heading("Accept a claim", "#desk"), outcome];
}
