import { holder } from "/lib/device.js";
import { cancelScreen, exportScreen } from "/lib/export.js";
import { Pin } from "/lib/pin.js";
import { route } from "/lib/router.js";
import { start } from "/lib/start.js";
import { claim } from "/wallet/claim.js";
import { orderWithCode, payEitherWay } from "/wallet/code.js";
import { contact, contacts } from "/wallet/contacts.js";
import { addDevice, devices, inherit, lostKey, nameDevice, removeDevice } from "/wallet/devices.js";
import { alreadyEnrolled, enrol, join, recover, visitor, welcome } from "/wallet/enrol.js";
import { home, purse } from "/wallet/home.js";
import { changeLimit } from "/wallet/limit.js";
import { collect, endMandate, giveMandate, mandates, newMandate } from "/wallet/mandates.js";
import { giveBack } from "/wallet/give-back.js";
import { askBack } from "/wallet/mistakes.js";
import { Names } from "/wallet/names.js";
import { newPayment, receive } from "/wallet/pay.js";
import { loadPurse, sendHome } from "/wallet/purses.js";
import { details, search } from "/wallet/records.js";
import { keepRemoved } from "/wallet/removals.js";
import { unlessRemoved } from "/wallet/rights.js";
import { Safeguards } from "/wallet/safeguards.js";
import { changePin, forgottenPin, safety } from "/wallet/safety.js";
import { scan } from "/wallet/scan.js";
import { spreadRemovals } from "/wallet/spread.js";
import { Wallet } from "/wallet/wallet.js";

start(async (network) => {
  const held = await holder(network, "wallet");
  if (!held?.address) {
    return route(
      { network, page: "wallet" },
      { "": welcome, enrol, claim, join, recover, pay: visitor, "add-device": visitor },
    );
  }
  const wallet = await Wallet.open(network, held);
  [wallet.pin, wallet.names] = await Promise.all([Pin.open(network.shelf, held.key), Names.open(network.shelf, held.address)]);
  keepRemoved(wallet);
  spreadRemovals(wallet);
  wallet.safeguards = new Safeguards(wallet);
  return route(wallet, {
    "": home,
    purse,
    "new-payment": newPayment,
    pay: payEitherWay,
    receive: unlessRemoved(receive),
    order: orderWithCode,
    export: exportScreen,
    cancel: cancelScreen,
    "load-purse": unlessRemoved(loadPurse),
    "send-home": sendHome,
    devices: unlessRemoved(devices),
    "add-device": unlessRemoved(addDevice),
    "remove-device": unlessRemoved(removeDevice),
    "name-device": nameDevice,
    scan,
    line: details,
    "ask-back": unlessRemoved(askBack),
    "give-back": unlessRemoved(giveBack),
    search,
    contacts,
    contact,
    "lost-key": lostKey,
    inherit,
    safety: unlessRemoved(safety),
    pin: changePin,
    "forgotten-pin": forgottenPin,
    limit: unlessRemoved(changeLimit),
    mandates: unlessRemoved(mandates),
    "new-mandate": unlessRemoved(newMandate),
    "give-mandate": unlessRemoved(giveMandate),
    "end-mandate": unlessRemoved(endMandate),
    collect: unlessRemoved(collect),
    enrol: alreadyEnrolled,
  });
});
