// Any site can open any of these screens under a finger that is tapping for another reason, and knows where every
// button will be. So an order takes two acts in two places: a tick in a box, and a press of the button. And the box
// heeds nothing until the screen has been in front, and left alone, for long enough to be noticed.

import { h } from "/lib/dom.js";
import { form } from "/lib/parts.js";
import { t } from "/lib/words.js";

const noticeTime = 1000; // as Firefox gives its own security prompts

/** A form that does nothing until the member has ticked the words of `consent`. The last child is the button. */
export function consentForm(submit, { consent, signal }, ...children) {
  function ifTicked(fields) {
    if (!fields.consent) throw new Error(t("Check the details and tick the box first."));
    return submit(fields);
  }
  return form(ifTicked, ...children.slice(0, -1), consentBox(consent, signal), children.at(-1));
}

/** Returns the labelled box, which is named "consent" in its form. It listens until the signal aborts. */
function consentBox(label, signal) {
  const box = h("input", { type: "checkbox", name: "consent" });
  const ready = () => box.ariaDisabled === "false" && !document.hidden;
  let timer;
  function startOver() {
    box.checked = false;
    box.ariaDisabled = "true";
    clearTimeout(timer);
    timer = setTimeout(() => (box.ariaDisabled = "false"), noticeTime);
  }
  for (const name of ["pointerdown", "pointerup", "keydown"])
    addEventListener(name, () => ready() || startOver(), { capture: true, signal });
  // Another window may have covered this one, and moved aside between two taps.
  for (const name of ["focus", "blur", "pageshow", "visibilitychange"]) addEventListener(name, startOver, { signal });
  // Its room is kept for it. If it moved the button, the box and the button could take turns under one finger.
  const advice = h("small.advice", { role: "status" });
  box.addEventListener("click", (event) => {
    advice.textContent = ready() ? "" : t("Too soon. Pause for a second, then tick.");
    if (!ready()) event.preventDefault();
  });
  startOver();
  return [h("label.consent", box, h("span", label)), advice];
}
