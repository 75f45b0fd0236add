// Three ways to read a buyer's code: the camera, a scanner that types like a keyboard, and pasting.

import { readCodes, viewfinder } from "/lib/camera.js";
import { h } from "/lib/dom.js";
import { t } from "/lib/language.js";
import { field, form } from "/lib/parts.js";

/** Gives `take` each code that is read, and shows what it throws. The camera is on only until the signal aborts. */
export function scanner(take, signal) {
  const box = field(t`Or scan the buyer's code`, { name: "code", class: "code", inputmode: "none", required: true });
  const input = box.querySelector("input");
  const view = viewfinder();
  const toggle = h("button.quiet", { type: "button", onclick: () => useCamera(!camera) });
  function submit({ code }) {
    input.value = ""; // Or the next scan would be typed after this one.
    take(code);
  }
  const element = form(submit, view, box, h("div.buttons", toggle, h("button.quiet", t`Take the code`)));

  let camera;
  function useCamera(on) {
    camera?.abort();
    camera = on ? new AbortController() : undefined;
    // A stall that scans one buyer's code will scan the next one's too.
    if (on) sessionStorage.setItem("camera", "on");
    else sessionStorage.removeItem("camera");
    view.hidden = !on;
    toggle.textContent = on ? t`Stop the camera` : t`Use the camera`;
    if (on) readCodes(view, found, AbortSignal.any([signal, camera.signal])).catch(noCamera);
  }
  function found(code) {
    input.value = code;
    element.requestSubmit();
  }
  function noCamera(error) {
    console.warn(error);
    useCamera(false);
    element.querySelector(".complaint").textContent =
      t`The camera did not start. Allow it, or use a scanner, or paste.`;
  }
  useCamera(sessionStorage.getItem("camera") === "on");

  // A scanner types wherever the keyboard happens to be, and so does a paste.
  function redirect({ key, ctrlKey, metaKey }) {
    if (ctrlKey || metaKey ? key === "v" : /^[a-z0-9]$/i.test(key)) input.focus();
  }
  addEventListener("keydown", redirect, { signal });
  return element;
}
