import { consentForm } from "/lib/consent.js";
import { whyRemoved } from "/lib/device.js";
import * as orders from "/lib/orders.js";
import { stands, usedUp } from "/lib/outbox.js";
import { replace } from "/lib/router.js";
import { t } from "/lib/words.js";

/**
 * A form whose order has its id from the moment it is drawn. `compose` makes [account, body, about] of the fields, where
 * about is { title, done, amount, facts }, and may name an export to go on to. It may add an id to use instead. `consent`
 * is what the member must tick, after the key's PIN if it has one. The last child is the button.
 */
export function orderForm({ outbox, home, pin }, { compose, consent, signal }, ...children) {
  if (signal.aborted) return undefined; // The history entry is another screen's by now.
  const visit = visitID();
  // Back, Forward or a reload may return here after this form's order was given, or a later form's in its place.
  function leftBehind() {
    const entry = outbox.get(visit);
    if (stands(entry) || usedUp(entry)) replace("order", { id: visit });
    else if (sessionStorage.getItem("newest form") !== visit) replace("");
    else return false;
    return true;
  }
  async function give(fields) {
    if (leftBehind()) return;
    await pin?.check(fields.pin);
    const [account, body, about, id = visit] = await compose(fields);
    if (account.removed) await mustBeBack(account);
    await mustSpend(!account.knowsRights && home?.knowsRights ? home : account); // A purse has its home's keys.
    const standing = await outbox.give(account, id, body, about, signal);
    if (signal.aborted) return;
    // Another tab's order is only followed, since the member agreed to this one.
    if (standing === id && !about.until) sessionStorage.setItem("sending", id);
    replace("order", { id: standing }, { given: true });
  }
  if (leftBehind()) return undefined;
  return consentForm(give, { consent, signal }, ...children.slice(0, -1), pin?.field(), children.at(-1));
}

// A restore can bring a removed key back, so the region is asked again.
const mustBeBack = (account) =>
  account.refresh().catch(() => Promise.reject(new Error(t("{reason} Nothing has been sent.", { reason: whyRemoved(account) }))));

// A key that may only look cannot call an order off either, so one lost answer would leave it in doubt for ever.
async function mustSpend(account) {
  if (!account.knowsRights)
    await account.refresh().catch((problem) => {
      throw new Error(t("{reason} Nothing has been sent.", { reason: problem.message }));
    });
  if (account.spends) return;
  account.refresh().catch(console.debug); // Only a restore that forgets the key lets it be added with other rights.
  throw new Error(t("This device can look, but not pay or change anything. Nothing has been sent."));
}

// The browser keeps this with the screen's place in the tab's history, and so through a reload.
function visitID() {
  if (!history.state?.order) {
    history.replaceState({ order: orders.newID() }, "");
    sessionStorage.setItem("newest form", history.state.order);
  }
  return history.state.order;
}
