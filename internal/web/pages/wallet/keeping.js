// @ts-check
// A browser may clear a site's storage to make room, and the key with it. Most spare a site that has been installed.

import { h, show } from "/lib/dom.js";
import { form, note } from "/lib/parts.js";
import { t } from "/lib/words.js";

/** Chromium's offer to install, which comes once as the page opens. @type {any} */
let offer;
addEventListener("beforeinstallprompt", (event) => (offer = event));

export async function keeping() {
  const state = h("div.stack", { role: "status" });
  async function ask() {
    await offer?.prompt();
    offer = undefined;
    if (!(await navigator.storage?.persist?.()))
      throw new Error(t("The browser has not agreed. Choose “Add to Home screen” in its menu, and then try again."));
    draw(true);
  }
  /** @param {boolean} lasting */
  function draw(lasting) {
    show(
      state,
      lasting ? note("good", t("This browser will keep the key until you clear its data.")) : note("wait", t("This browser may throw the key away if it runs short of room.")),
      (offer || !lasting) && form(ask, h("button.quiet", offer ? t("Install the wallet") : t("Ask it to keep the key"))),
    );
  }
  draw(await navigator.storage?.persisted?.());
  return h("section.card.stack", h("h2", t("Keeping the key")), state);
}
