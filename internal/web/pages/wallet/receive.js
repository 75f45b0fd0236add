import { h } from "/lib/dom.js";
import { t } from "/lib/language.js";
import { copyButton, heading, qr } from "/lib/parts.js";
import { link } from "/lib/router.js";

/** Shows the home account's address, or with a `region`, that of the purse there. */
export async function receive(wallet, query) {
  const abroad = wallet.network.region(query.region);
  const account = abroad ? await wallet.purse(abroad) : wallet.home;
  if (!account) throw new Error(t`This device has no purse on ${abroad.title}.`);
  const { address, region } = account;
  const code = qr(`${region.doors[0]}/wallet${link("pay", { to: address })}`, t`Link that pays this account`);
  return [
    heading(t`Receive`, abroad && link("purse", query)),
    h("section.card.stack.centred", code, h("p.code.large", address), copyButton(t`Copy the address`, address)),
    h(
      "p.aside",
      abroad
        ? t`This is your purse. What is paid to it can be spent on ${region.title} at once, or sent home.`
        : t`Anyone on any island can pay this address. Members here are shown your name when they do.`,
    ),
  ];
}
