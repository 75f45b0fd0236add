// @ts-check
// A purse that has been replaced keeps its history and what it had sent, at its old address. It has no feed.

import { h, show } from "/lib/dom.js";
import { icon } from "/lib/icons.js";
import { link } from "/lib/router.js";
import { poll } from "/lib/wait.js";
import { t } from "/lib/words.js";
import { pendingRow } from "/wallet/history.js";

// As often as a purse that has a feed asks after its own exports.
const askEvery = 1000;

/** Lists the purses that one has replaced, each with what it still has on its way. @param {any} wallet @param {any} purse @param {AbortSignal} signal */
export function earlierPurses(wallet, purse, signal) {
  const element = h("section.stack");
  /** @type {any[] | undefined} */
  let earlier;
  let shown = "";
  poll(signal, askEvery, async () => {
    earlier ??= /** @type {any[]} */ (await wallet.earlierPurses(purse));
    await Promise.all(earlier.map((account) => account.refresh()));
    const pending = earlier.flatMap(({ summary }) => summary.pending);
    const state = JSON.stringify(pending);
    if (state !== shown) show(element, earlier.map((account) => card(wallet, account)));
    shown = state;
    return !pending.length; // They can send no more.
  });
  return element;
}

/** @param {any} wallet @param {any} account */
function card(wallet, account) {
  const { address, region, summary } = account;
  const title = h("span.what", h("b", t("Earlier purse on {island}", { island: region.title })), h("small", t("Search and statements")), h("small.code", address));
  return h(
    "ul.card.rows",
    h("li", h("a.row", { href: link("search", { address, shown: "yes" }) }, h("span.disc", icon("search")), title)),
    summary.pending.map((/** @type {object} */ sent) => pendingRow(wallet, account, { ...sent, from: account })),
  );
}
