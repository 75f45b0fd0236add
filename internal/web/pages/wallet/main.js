import { holder } from "/lib/device.js";
import { cancelScreen, exportScreen } from "/lib/export.js";
import { orderScreen } from "/lib/progress.js";
import { route } from "/lib/router.js";
import { start } from "/lib/start.js";
import { codeScreen, payEitherWay } from "/wallet/code.js";
import { contact } from "/wallet/contacts.js";
import { addDevice, device, devices, limitDevice, lostKey, removeDevice } from "/wallet/devices.js";
import { alreadyEnrolled, enrol, join, recover, visitor, welcome } from "/wallet/enrol.js";
import { family } from "/wallet/family.js";
import { home, purse } from "/wallet/home.js";
import { pay } from "/wallet/pay.js";
import { forgotPin, setPin } from "/wallet/pin.js";
import { loadPurse, sendHome } from "/wallet/purses.js";
import { receive } from "/wallet/receive.js";
import { scan } from "/wallet/scan.js";
import { Wallet } from "/wallet/wallet.js";

start(async (network) => {
  const held = await holder(network, "wallet");
  if (!held?.address) {
    return route(
      { network, page: "wallet" },
      { "": welcome, enrol, join, recover, scan, pay: visitor, "add-device": visitor },
    );
  }
  return route(await Wallet.open(network, held), {
    "": home,
    purse,
    "new-payment": pay,
    pay: payEitherWay,
    code: codeScreen,
    receive,
    scan,
    family,
    contact,
    order: orderScreen,
    export: exportScreen,
    cancel: cancelScreen,
    "load-purse": loadPurse,
    "send-home": sendHome,
    devices,
    device,
    "limit-device": limitDevice,
    pin: setPin,
    "forgot-pin": forgotPin,
    "add-device": addDevice,
    "remove-device": removeDevice,
    "lost-key": lostKey,
    enrol: alreadyEnrolled,
  });
});
