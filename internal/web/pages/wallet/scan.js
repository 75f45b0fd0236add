// @ts-check
// The wallet's own scanner. Unlike the phone's camera it opens no page of the till's island, so it works for a traveller
// with no network, and in a wallet that is installed. A code can open only a screen that any link could.

import { readCodes, viewfinder } from "/lib/camera.js";
import { h } from "/lib/dom.js";
import { heading } from "/lib/parts.js";
import { replace } from "/lib/router.js";
import { t } from "/lib/words.js";

/** @param {unknown} _ @param {unknown} __ @param {AbortSignal} signal */
export function scan(_, __, signal) {
  const view = viewfinder();
  const complaint = h("p.complaint", { role: "alert" });
  /** @param {string} text */
  function found(text) {
    const [, screen, query] = /^https?:\/\/[^/]+\/wallet#(pay|add-device)\?(.*)$/.exec(text) ?? [];
    if (screen) replace(screen, Object.fromEntries(new URLSearchParams(query)));
    else complaint.textContent = t("That is not a till's code, or a device's.");
  }
  readCodes(view, found, signal).catch((error) => {
    console.warn(error);
    view.remove();
    complaint.textContent = t("The camera did not start. Allow it in the browser's settings.");
  });
  return [heading(t("Scan a code")), view, complaint, h("a.button.quiet", { href: "#new-payment" }, t("Type it instead"))];
}
