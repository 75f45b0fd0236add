import { holder } from "/lib/device.js";
import { cancelScreen, exportScreen } from "/lib/export.js";
import { Pin } from "/lib/pin.js";
import { orderScreen } from "/lib/progress.js";
import { route } from "/lib/router.js";
import { start } from "/lib/start.js";
import { addDevice, devices, lostKey, removeDevice } from "/wallet/devices.js";
import { alreadyEnrolled, enrol, join, recover, visitor, welcome } from "/wallet/enrol.js";
import { home, purse } from "/wallet/home.js";
import { changeLimit } from "/wallet/limit.js";
import { confirm, newPayment, receive } from "/wallet/pay.js";
import { loadPurse, sendHome } from "/wallet/purses.js";
import { keepRemoved } from "/wallet/removals.js";
import { unlessRemoved } from "/wallet/rights.js";
import { Safeguards } from "/wallet/safeguards.js";
import { changePin, forgottenPin, safety } from "/wallet/safety.js";
import { Wallet } from "/wallet/wallet.js";

start(async (network) => {
  const held = await holder(network, "wallet");
  if (!held?.address) {
    return route(
      { network, page: "wallet" },
      { "": welcome, enrol, join, recover, pay: visitor, "add-device": visitor },
    );
  }
  const wallet = await Wallet.open(network, held);
  wallet.pin = await Pin.open(network.shelf, held.key);
  keepRemoved(wallet);
  wallet.safeguards = new Safeguards(wallet);
  return route(wallet, {
    "": home,
    purse,
    "new-payment": newPayment,
    pay: confirm,
    receive: unlessRemoved(receive),
    order: orderScreen,
    export: exportScreen,
    cancel: cancelScreen,
    "load-purse": unlessRemoved(loadPurse),
    "send-home": sendHome,
    devices: unlessRemoved(devices),
    "add-device": unlessRemoved(addDevice),
    "remove-device": unlessRemoved(removeDevice),
    "lost-key": lostKey,
    safety: unlessRemoved(safety),
    pin: changePin,
    "forgotten-pin": forgottenPin,
    limit: unlessRemoved(changeLimit),
    enrol: alreadyEnrolled,
  });
});
