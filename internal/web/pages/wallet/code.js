// @ts-check
// The second way to pay a till: the phone shows its signed order as a code, and the till sends it. The phone needs no
// network for that. It is the order that the phone would send, under the same id, so a sale that goes both ways is paid once.

import { codeOf } from "/lib/code.js";
import { h, live } from "/lib/dom.js";
import * as money from "/lib/money.js";
import { orderForm } from "/lib/order-form.js";
import * as orders from "/lib/orders.js";
import { usedUp } from "/lib/outbox.js";
import { facts, figure, form, heading, note, qrImage } from "/lib/parts.js";
import { orderScreen } from "/lib/progress.js";
import { replace, trouble } from "/lib/router.js";
import { saleDigest } from "/lib/sale-digest.js";
import { memoToPay } from "/lib/short-code.js";
import { sleep } from "/lib/wait.js";
import { clock, inEnglish, t } from "/lib/words.js";
import { confirm } from "/wallet/pay.js";
import { earlierPayment, payeeOf, saleID } from "/wallet/sale.js";

// Longer than an order that the phone sends, since its clock has not been checked lately.
const codeLife = 5 * 60 * 1000;
// A phone that says that it has no network is nearly always right.
const lastChance = 700;
// The scan goes on asking for far longer, but a buyer with a queue behind her may choose not to wait.
const longWait = 3000;
// An order has two bytes for it.
const lastEra = 0xffff;

/** Where a link to pay lands. It offers a code only once the till's island has not answered. @param {any} wallet @param {Record<string, string>} query @param {AbortSignal} signal */
export async function payEitherWay(wallet, query, signal) {
  const givenUp = new AbortController();
  signal.addEventListener("abort", () => givenUp.abort());
  const asked = confirm(wallet, query, givenUp.signal);
  if (!query.sale) return asked;
  const ended = asked.then(() => "answered", (/** @type {any} */ problem) => (problem.answer === "unknown" ? "silent" : "answered"));
  const state = await Promise.race([ended, navigator.onLine ? sleep(longWait).then(() => "slow") : sleep(lastChance).then(() => "silent")]);
  const account = state !== "answered" && (await accountAtTill(wallet, query));
  if (!account) return asked;
  function byCode() {
    givenUp.abort();
    return confirmByCode(wallet, account, query, signal);
  }
  if (state === "silent") return byCode();

  /** @param {Promise<any>} next */
  const turnTo = (next) => next.catch(trouble).then((content) => screen.replaceChildren(h("div.screen", content)));
  const screen = h(
    "div.screen",
    h("p.loading", { role: "status" }, t("One moment…")),
    h("button.quiet", { onclick: () => turnTo(byCode()) }, t("No signal? Pay by code")),
  );
  ended.then((how) => void (givenUp.signal.aborted || turnTo(how === "silent" ? byCode() : asked)));
  return screen;
}

/** The account on the till's own island, as far as this device knows without asking. @param {any} wallet @param {Record<string, string>} query */
async function accountAtTill(wallet, { to, amount }) {
  const region = to && amount && wallet.network.region(to.trim().toLowerCase().split("-")[0]);
  const account = region && (region === wallet.home.region ? wallet.home : await wallet.knownPurse(region));
  return account?.spends && !account.removed && account;
}

/**
 * Takes a link's word for an era that the phone has missed, in which the region's time may be behind the phone's.
 * The word serves for this code alone, and can only bring its deadline nearer.
 *
 * @param {{ era?: number, time: number }} own
 * @param {Record<string, string>} query
 * @param {number} waited milliseconds since the link was read
 */
function withMissedEra(own, query, waited) {
  const [era, time] = [Number(query.era), Number(query.time)];
  const isNewer = Number.isInteger(era) && era > (own.era || 1) && era <= lastEra && time > 0;
  return isNewer ? { era, time: Math.min(own.time, Math.round(time + waited)) } : own;
}

/** @param {any} wallet @param {any} account @param {Record<string, string>} query @param {AbortSignal} signal */
async function confirmByCode(wallet, account, query, signal) {
  const { outbox, names } = wallet;
  const { region } = account;
  const address = query.to.trim().toLowerCase();
  const to = wallet.network.locate(address);
  if (to.number === account.number) throw new Error(t("That is your own account, so paying it would move nothing."));
  const amount = money.parse(query.amount);
  const sale = await saleDigest(to, amount, query.memo, query.sale);
  const opened = performance.now();
  await names.learnFrom(outbox).catch(console.warn); // A member who only ever scans has not been to the first screen.
  const details = [
    [inEnglish("To"), names.learnt(address)],
    [inEnglish("Your contact"), names.contact(address)],
    [inEnglish("Address"), address],
    [inEnglish("Memo"), memoToPay(query)],
    [inEnglish("From"), wallet.describe(region)],
  ];
  // Only the ledger can say that a later id is safe.
  async function compose() {
    const { id } = await saleID(account, sale, false);
    if ((await outbox.savedFor(sale)).some(usedUp)) throw new Error(t("An earlier try at this sale was refused. Ask the till for a new code."));
    const { recent } = wallet.home;
    await recent.loaded;
    const own = { era: await region.era(), time: region.clock.reliable ? region.clock.now() : Date.now() + recent.skew };
    const { era, time } = withMissedEra(own, query, performance.now() - opened);
    const until = time + codeLife;
    const about = { title: inEnglish("Payment"), done: inEnglish("Paid"), amount, facts: details, payee: payeeOf(to), retry: ["pay", query], sale, region: region.id, until, era };
    return [account, orders.pay(to, amount, memoToPay(query)), about, id];
  }
  return [
    heading(t("Pay by code")),
    h(
      "section.card",
      orderForm(
        wallet,
        { compose, consent: t("I mean to pay this"), signal },
        h("div.centred", figure(amount)),
        facts(...details),
        note(
          "wait",
          t("{island} is not answering just now, but the till can send your payment.", { island: region.title }), " ",
          !names.of(address) && h("b", t("Whose address this is has not been checked, so compare it with the till's.")),
        ),
        earlierPayment(wallet, to, undefined, signal),
        h("button", t("Show a code for {amount}", { amount: money.format(amount) })),
      ),
    ),
    h("button.quiet", { onclick: () => replace("pay", query) }, t("Try again")),
  ];
}

/** An order's screen, with its code for as long as a till on the payer's island could still send it. @param {any} wallet @param {{ id: string }} query @param {AbortSignal} signal */
export function orderWithCode(wallet, { id }, signal) {
  const { outbox, network, key } = wallet;
  const [title, ...rest] = orderScreen(wallet, { id }, signal);
  const { about, address } = outbox.get(id);
  if (!about.sale || about.region !== network.locate(address).region.id) return [title, rest];
  const isOpen = () => outbox.get(id).state === "unknown" && outbox.doing(id) !== "cancelling";
  const news = new EventTarget();
  let code = "";
  async function reveal() {
    await outbox.handOver(id);
    code = await codeOf(outbox.get(id).bytes, key);
    news.dispatchEvent(new Event("change"));
  }
  function draw() {
    if (!isOpen()) return undefined;
    if (!code) return outbox.get(id).why && form(reveal, h("button", t("Show the till a code instead")));
    return h(
      "section.card.stack.centred",
      h("h2", t("Show this to the till")),
      h("div.qr.wide", { role: "img", "aria-label": t("Code of this payment"), "data-code": code }, qrImage(code)),
      h("p", t("It pays only this sale, once, until {time}. The till will say whether it is paid.", { time: clock(outbox.get(id).notAfter) })),
    );
  }
  if (about.until && history.state?.given) reveal().catch(console.warn);
  return [title, live(h("div.stack"), [outbox, news], signal, draw), rest];
}
