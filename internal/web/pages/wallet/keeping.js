// A browser may clear a site's storage to make room, and the key with it. Most spare a site that has been installed.

import { h, show } from "/lib/dom.js";
import { t } from "/lib/language.js";
import { form, note } from "/lib/parts.js";

let offer; // Chromium's, which comes once as the page opens
addEventListener("beforeinstallprompt", (event) => (offer = event));

export async function keeping() {
  const section = h("section.stack", { role: "status" });
  async function ask() {
    await offer?.prompt();
    offer = undefined;
    if (!(await navigator.storage?.persist?.()))
      throw new Error(t`The browser has not agreed. Choose “Add to Home screen” in its menu, and then try again.`);
    draw(true);
  }
  function draw(lasting) {
    if (lasting) return show(section, note("good", t`This browser will keep the key until you clear its data.`));
    show(
      section,
      note("wait", t`This browser may throw the key away if it runs short of room.`),
      form(ask, h("button.quiet", offer ? t`Install the wallet` : t`Ask it to keep the key`)),
    );
  }
  draw(await navigator.storage?.persisted?.());
  return section;
}
