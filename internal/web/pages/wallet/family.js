// One phone may hold the accounts of several people. Each has its own key, PIN, contacts and orders.

import { changeHolder, otherHolders } from "/lib/device.js";
import { h } from "/lib/dom.js";
import { t } from "/lib/language.js";
import { form, heading } from "/lib/parts.js";
import { restart } from "/lib/router.js";

/** A button that puts a holder in use, or with none begins another account, and then opens a screen. */
export const useHolder = (network, holder, label, ...screen) =>
  form(() => changeHolder(network, "wallet", holder).then(() => restart(...screen)), h("button.quiet", label));

export async function otherAccounts(network) {
  async function button(holder) {
    const summary = await network.shelf.get(`summary/${holder.address}`);
    return useHolder(network, holder, h("span", h("bdi", summary?.name), " ", h("small.code", holder.address)));
  }
  const buttons = await Promise.all((await otherHolders(network, "wallet")).map(button));
  return buttons.length > 0 && h("section.card.stack", h("h2", t`Change to`), buttons);
}

export async function family({ network, home }) {
  return [
    heading(t`Accounts on this device`),
    h(
      "p",
      t`This is the wallet of ${home.summary?.name ?? home.address}. Anyone here can change to another and see it, so give each a PIN.`,
    ),
    await otherAccounts(network),
    useHolder(network, undefined, t`Add another person's account`),
  ];
}
