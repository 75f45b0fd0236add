// The second way to pay a till: the phone shows its signed order as a code, and the till sends it. The phone needs no
// network for that. It is the same order that the phone would send, so a sale that goes both ways is paid once.

import { toCode } from "/lib/code.js";
import { consentBox } from "/lib/consent.js";
import { h, live, show } from "/lib/dom.js";
import { t } from "/lib/language.js";
import * as money from "/lib/money.js";
import { orderForm, sendWhileWatched } from "/lib/order-form.js";
import * as orders from "/lib/orders.js";
import { badge, copyButton, facts, figure, form, heading, note, qrImage } from "/lib/parts.js";
import { replace, trouble } from "/lib/router.js";
import { sleep } from "/lib/wait.js";
import { clock } from "/lib/words.js";
import { byCodeButton, confirm } from "/wallet/pay.js";
import { earlierPayment, givenFor, payeeOf, rivalFor, saleDigest, saleID } from "/wallet/sale.js";

// A sound network names the payee well within this, even past a hung node.
const longWait = 1500;

/** Where a link to pay lands. It asks the region about the payee, and offers a code if the region does not say. */
export async function payEitherWay(wallet, query, signal) {
  const chosen = history.state?.byCode; // No link can set this, and so none can skip the check of the name.
  const account = chosen?.from ? await wallet.account(chosen.from) : await accountAtTill(wallet, query);
  if (!account) return confirm(wallet, query, signal);
  if (chosen || !navigator.onLine) return confirmByCode(wallet, account, chosen?.name, query, signal);

  const screen = confirm(wallet, query, signal).catch((problem) =>
    problem.answer === "unknown" ? confirmByCode(wallet, account, undefined, query, signal) : trouble(problem),
  );
  if (await Promise.race([screen.then(() => true), sleep(longWait)])) return screen;
  const waiting = h(
    "div.screen",
    h("p.loading", { role: "status" }, t`Asking ${account.region.title} about this sale…`),
    byCodeButton(query, {}),
  );
  screen.catch(trouble).then((content) => show(waiting, content));
  return waiting;
}

/** The account that would pay a sale on the till's own island, as far as this device knows without asking. */
async function accountAtTill(wallet, { to, amount, sale, from }) {
  if (!to || !amount || !sale) return undefined;
  const { region } = await wallet.network.find(to);
  if (from && from !== region.name) return undefined;
  return region === wallet.home.region ? wallet.home : wallet.keptPurse(region);
}

async function confirmByCode(wallet, account, checkedName, query, signal) {
  const { outbox, home, people } = wallet;
  const { memo } = query;
  const address = query.to.trim().toLowerCase();
  const name = checkedName ?? people.known.of(address);
  const amount = money.parse(query.amount);
  const to = wallet.network.locate(query.to);
  if (to.number === account.number) throw new Error(t`That is your own account, so paying it would move nothing.`);
  const sale = await saleDigest(to, amount, memo, query.sale);
  const given = givenFor(outbox, sale);
  if (given) return replace("order", { id: given.id });

  const details = [
    [t`To`, name],
    [t`Your contact`, people.contacts.of(address)],
    [t`Address`, address],
    [t`Memo`, memo],
    [t`Paid by`, wallet.others.length > 0 && home.summary?.name],
    [t`From`, wallet.describe(account.region)],
  ];
  const about = { title: t`Payment`, done: t`Paid`, amount, facts: details, sale, retry: ["pay", query] };
  const order = [account, orders.pay(to, amount, memo), { ...about, payee: payeeOf(to), atTill: true, byCode: true }];
  const id = await saleID(outbox, account, sale);
  return [
    heading(t`Pay by code`),
    h(
      "section.card",
      orderForm(
        wallet,
        { id, compose: () => order, consent: t`I mean to pay this`, rival: rivalFor(wallet, to, sale), signal },
        h("div.centred", figure(amount)),
        facts(...details),
        !checkedName && unchecked(account.region, name),
        earlierPayment(outbox, to, signal),
        h("button", t`Show a code for ${money.format(amount)}`),
      ),
    ),
    h("p.aside", t`The till scans the code and sends your payment. It is not told your balance.`),
  ];
}

function unchecked(region, name) {
  return note(
    "wait",
    !name && h("b", t`Whose address this is has not been checked, so compare it with the one on the till. `),
    t`${region.title} has not answered, so your balance is not checked. `,
    !region.clock.reliable && t`The code's two minutes go by this phone's clock.`,
  );
}

/** Shows the code of an order until the region says what became of it. */
export async function codeScreen({ outbox }, { id }, signal) {
  const undecided = () => outbox.get(id)?.state === "unknown" && outbox.doing(id) !== "cancelling";
  const leave = () => signal.aborted || replace("order", { id });
  if (!undecided() || !outbox.get(id).relayed) return void leave();
  await outbox.markShown(id);
  if (!undecided()) return void leave();
  outbox.addEventListener("change", () => undecided() || leave(), { signal });

  const { about, relayed, notAfter } = outbox.get(id);
  const code = toCode(relayed);
  function sendItToo({ consent }) {
    if (!consent) throw new Error(t`Tick the box first.`);
    sendWhileWatched(id);
  }
  return [
    heading(t`Show this to the till`),
    h(
      "section.card.stack.centred.shown",
      figure(about.amount),
      h("div.qr", { role: "img", "aria-label": t`Code of this payment`, "data-code": code }, qrImage(code)),
      h("p", { role: "status" }, badge("wait", t`Not confirmed yet`)),
      h(
        "p",
        t`The till must scan it by ${clock(notAfter)}, and will say whether it is paid. `,
        t`This phone finds out when it next reaches the island. `,
        h("b", t`Until then, do not pay this sale any other way.`),
      ),
      live(h("p.aside"), outbox, signal, () => outbox.get(id).why),
    ),
    h("section.card", facts(...about.facts)),
    copyButton(t`Copy the code`, code),
    h(
      "section.card",
      form(
        sendItToo,
        h("p", t`With a network, this phone can send the same order itself. It is never paid twice.`),
        consentBox(t`I mean to pay this`, signal),
        h("button.quiet", t`Send it from this phone`),
      ),
    ),
    form(() => outbox.callOff(id), h("button.quiet", t`Call it off`)),
    form(() => replace(""), h("button.quiet", t`Close`)),
  ];
}
