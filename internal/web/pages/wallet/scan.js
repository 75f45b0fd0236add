// The wallet's own scanner. Unlike the phone's camera it opens no page of the till's island, so it works for a traveller
// with no network, and in a wallet that is installed. A code can open only a screen that any link could.

import { readCodes, viewfinder } from "/lib/camera.js";
import { h } from "/lib/dom.js";
import { t } from "/lib/language.js";
import { heading } from "/lib/parts.js";
import { replace } from "/lib/router.js";

export function scan(_, __, signal) {
  const view = viewfinder();
  const complaint = h("p.complaint", { role: "alert" });
  function found(text) {
    const [, screen, query] = /^https?:\/\/[^/]+\/wallet#(pay|add-device|enrol)\?(.*)$/.exec(text) ?? [];
    if (screen) replace(screen, Object.fromEntries(new URLSearchParams(query)));
    else complaint.textContent = t`That is not one of the cooperative's codes.`;
  }
  readCodes(view, found, signal).catch((error) => {
    console.warn(error);
    view.hidden = true;
    complaint.textContent = t`The camera did not start. Allow it in the browser's settings, or type the code.`;
  });
  return [heading(t`Scan a code`), view, complaint, h("a.button.quiet", { href: "#" }, t`Close`)];
}
