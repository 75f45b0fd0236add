import { consentForm } from "/lib/consent.js";
import * as orders from "/lib/orders.js";
import { stands, usedUp } from "/lib/outbox.js";
import { replace, restart } from "/lib/router.js";

/**
 * A form whose order has its id from the moment it is drawn. `compose` makes [account, body, about] of the fields, where
 * about is { title, done, amount, facts }, and may name an export to go on to. `consent` is what the member must tick.
 * `rival` may find an entry that another tab has made for the same purpose, which is then shown instead.
 * The last child is the button.
 */
export function orderForm({ outbox }, { id, compose, consent, rival, signal }, ...children) {
  if (signal.aborted) return undefined; // The history entry is another screen's by now.
  const visit = visitID();
  id ??= visit;
  // Back, Forward or a reload may return here after this form's order was given, or a later form's in its place.
  function leftBehind() {
    const entry = outbox.get(id);
    if (stands(entry) || usedUp(entry)) replace("order", { id });
    else if (sessionStorage.getItem("newest form") !== visit) replace("");
    else return false;
    return true;
  }
  async function give(fields) {
    if (leftBehind()) return;
    const [account, body, about] = compose(fields);
    const other = await rival?.();
    if (signal.aborted) return;
    if (other) return restart("order", { id: other.id });
    await outbox.give(account, id, body, about);
    sessionStorage.setItem("sending", id);
    replace("order", { id }, { given: true });
  }
  if (leftBehind()) return undefined;
  addEventListener("pageshow", leftBehind, { signal });
  return consentForm(give, { consent, signal }, ...children);
}

// The browser keeps this with the screen's place in the tab's history, and so through a reload.
function visitID() {
  if (!history.state?.order) {
    history.replaceState({ order: orders.newID() }, "");
    sessionStorage.setItem("newest form", history.state.order);
  }
  return history.state.order;
}
