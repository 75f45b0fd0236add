// @ts-check

import { revoked } from "/lib/device.js";
import { h } from "/lib/dom.js";
import { heading, note } from "/lib/parts.js";
import { t } from "/lib/words.js";

/** @typedef {(wallet: any, query: any, signal: AbortSignal) => any} Screen */

/** @param {any} wallet */
export const removedScreen = (wallet, account = wallet.home) => [heading(t("Removed")), removedFrom(wallet, account)];

/**
 * @param {any} wallet
 * @param {any} account
 */
export const removedFrom = ({ network, home }, account) =>
  account === home ? revoked(network, "wallet", home) : note("bad", t("This device may no longer use this purse."));

/**
 * Returns a screen that gives way to the reason, as soon as home says that this device has been removed. It does not
 * wait for home.
 *
 * @param {Screen} screen
 * @returns {Screen}
 */
export const unlessRemoved = (screen) => async (wallet, query, signal) => {
  const { home } = wallet;
  const asked = home.refresh().catch(console.debug);
  if (home.removed) await asked; // A restore can bring a key back.
  if (home.removed) return removedScreen(wallet);
  try {
    const shown = h("div.screen", await screen(wallet, query, signal));
    asked.then(() => home.removed && shown.replaceChildren(h("div.screen", removedScreen(wallet))));
    return shown;
  } catch (problem) {
    if (home.removed) return removedScreen(wallet);
    throw problem;
  }
};

export const onlyLooks = () => note("plain", t("This device can look, but not pay."), " ", h("a", { href: "#devices" }, t("Change that")));
