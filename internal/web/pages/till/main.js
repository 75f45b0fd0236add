import { Account } from "/lib/account.js";
import { awaitOwnAccount, hold, holder, sampleMembers } from "/lib/device.js";
import { h } from "/lib/dom.js";
import { cancelScreen, exportScreen } from "/lib/export.js";
import { Outbox } from "/lib/outbox.js";
import { form } from "/lib/parts.js";
import { Pin } from "/lib/pin.js";
import { orderScreen } from "/lib/progress.js";
import { route } from "/lib/router.js";
import { start } from "/lib/start.js";
import { t } from "/lib/words.js";
import { awaited } from "/till/awaited.js";
import { closeDay, closing, noteFirstSight } from "/till/closing.js";
import { counter, sale } from "/till/counter.js";
import { Day } from "/till/day.js";
import { Items } from "/till/items.js";
import { pastSales } from "/till/past.js";
import { refund } from "/till/takings.js";

async function setUp({ network }) {
  const wallet = await holder(network, "wallet");
  return [
    h(
      "section.sea",
      h("p", network.charter.name),
      h("h1", t("A till on {island}", { island: network.here.title })),
      h("p", t("Show a code, and see it turn to paid.")),
    ),
    sampleMembers(network),
    wallet?.address && form(() => hold(network, "till", wallet), h("button", t("Take payments into {address}", { address: wallet.address }))),
    h("a.button.quiet", { href: "#join" }, t("Link to a wallet on another device")),
  ];
}

function join(app, _, signal) {
  return awaitOwnAccount(
    app,
    signal,
    t("Link this till"),
    h(
      "p",
      t("Type the stall's address, and point the camera of the phone that has the stall's wallet at this code. A till that may only look can take payments, but cannot refund them."),
    ),
  );
}

start(async (network) => {
  const held = await holder(network, "till");
  if (!held?.address) return route({ network, page: "till" }, { "": setUp, join });
  const account = await Account.open(network, held.key, held.address);
  const day = new Day(account, new Items(network.shelf, account.address));
  noteFirstSight({ network, day });
  const till = {
    network,
    day,
    outbox: await Outbox.open(network, held),
    pin: await Pin.open(network.shelf, held.key),
    account: () => account,
  };
  return route(till, { "": counter, sale, refund, past: pastSales, close: closeDay, closing, awaited, order: orderScreen, export: exportScreen, cancel: cancelScreen });
});
