// @ts-check
// Takes the code of a buyer who has no signal, by the camera or by a scanner that types, and sends its order. It never says
// Paid. The sale's screen does, from the account's own history, just as if the buyer's phone had sent the order.

import { readCodes, viewfinder } from "/lib/camera.js";
import { orderFor } from "/lib/code.js";
import { h, show } from "/lib/dom.js";
import { field, form } from "/lib/parts.js";
import { t } from "/lib/words.js";

/** @type {Record<string, string>} */
const reasons = {
  insufficient_funds: t("The buyer's balance is too small."),
  over_daily_limit: t("It is over the buyer's daily limit."),
  expired: t("The code has run out, or the buyer called it off."),
};

// No copy of such an order can have been carried out. After any other answer, an earlier copy may have been.
const worthless = ["bad_signature", "malformed", "wrong_network"];

/** @param {any} problem */
function explain({ earlier, receipt = earlier, code, message }) {
  if (receipt?.refusal) return t("Refused. {reason} This code paid nothing. Begin a new sale to try again.", { reason: reasons[receipt.refusal] ?? message });
  if (worthless.includes(code)) return t("Not taken. {reason}", { reason: message });
  if (code === "id_conflict")
    return t("This code can never pay. The buyer has called it off, or has paid this sale from another device. Ask which before you take any other payment.");
  return t("Not confirmed. {reason} If the till does not say Paid, scan the same code again before you take any other payment.", { reason: message });
}

/**
 * Returns the scanner, and a function that says whether it is `wanted`. The camera is on only while it is open and wanted.
 *
 * @param {any} account
 * @param {{ amount: number, memos: string[] }} sale
 * @param {AbortSignal} signal
 */
export function scanner(account, sale, signal) {
  const box = field(t("The buyer's code"), { name: "code", class: "code", inputmode: "none", required: true });
  const input = /** @type {HTMLInputElement} */ (box.querySelector("input"));
  const view = viewfinder();
  const status = h("p.aside", { role: "status" });
  /** @param {Record<string, string>} fields */
  async function send({ code }) {
    input.value = ""; // Or the next scan would be typed after this one.
    show(status);
    const body = orderFor(code, { to: account, ...sale });
    await account.region.ask("/v1/orders", { body }).catch((/** @type {any} */ problem) => {
      const wasPaid = problem.earlier && !problem.earlier.refusal;
      if (!wasPaid) throw new Error(explain(problem));
    });
    show(status, t("Sent. Wait for the till to say Paid."));
  }
  const reader = /** @type {HTMLFormElement} */ (form(send, view, box, status, h("button.quiet", t("Take the code"))));
  const element = /** @type {HTMLDetailsElement} */ (h("details.scanner", h("summary.button.quiet", t("The buyer has no signal")), reader));

  /** @type {AbortController | undefined} */
  let camera;
  /** @param {string} code */
  function found(code) {
    input.value = code;
    reader.requestSubmit();
  }
  function noCamera() {
    view.hidden = true;
    show(status, t("The camera did not start. Allow it, or use a scanner that types."));
  }
  element.addEventListener("toggle", () => {
    camera?.abort();
    if (!element.open) return;
    camera = new AbortController();
    view.hidden = false;
    input.focus();
    readCodes(view, found, AbortSignal.any([signal, camera.signal])).catch(noCamera);
  });
  /** @param {boolean} wanted */
  function setWanted(wanted) {
    element.hidden = !wanted;
    element.open &&= wanted;
  }
  return { element, setWanted };
}
