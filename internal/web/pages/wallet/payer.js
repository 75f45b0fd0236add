// Which of a member's accounts pays. A purse on the payee's island is preferred if it can pay, and all of a member's devices must
// choose alike, or a sale's id could not stop a second payment. Yet the phone may be on either island, with the other
// out of reach for weeks, so neither account ever waits for the other's island.

import * as money from "/lib/money.js";
import { declined } from "/lib/problem.js";
import { sleep } from "/lib/wait.js";
import { t } from "/lib/words.js";
import { isDisowned } from "/wallet/anchors.js";
import { forestall, hasPaid } from "/wallet/sale.js";

// When both islands are near, this saves showing home's screen only to replace it.
const flicker = 200;

/**
 * Chooses the account to pay from, and has its region check the address: { account, payee }. If that is home only
 * because the purse's island has not answered yet, `later` is the choice that will be made once it has. If it is
 * home because the purse cannot pay, `passedOver` says why.
 */
export async function findPayee(wallet, { to, amount, from, sale }) {
  async function check(account, { patient = true } = {}) {
    const payee = await account.region.ask(`/v1/payees/${to.trim()}?recent=true`, { key: wallet.key, patient });
    if (payee.state === "closed") throw new Error(t("That account is closed."));
    if (payee.address === account.address)
      throw new Error(t("That is your own account, so paying it would move nothing."));
    return { account, payee };
  }
  const { home, network } = wallet;
  const named = network.region(from);
  // The shop writes a sale's link. Nobody would think to ask a purse on any other island whether it had paid.
  const region = named && (!sale || named === home.region) ? named : (await network.find(to)).region;
  const mayHavePurse = region !== home.region && (sale || wallet.purseRegions.includes(region));
  if (!mayHavePurse) return check(home);
  const byPurse = wallet.discoverPurse(region).then((purse) => purse && check(purse));
  if (region === named) {
    const choice = await byPurse;
    return choice && !(await isDisowned(home, choice.account)) ? choice : check(home);
  }

  const byHome = check(home, { patient: false }); // The member may be abroad, where home is silent for weeks.
  async function unlessUnable(choice) {
    const lack = await whyUnable(home, choice.account, money.parse(amount));
    if (!lack) return choice;
    const passedOver = t("{reason}, so this is paid from {home}.", { reason: lack, home: home.region.title });
    return byHome.then(
      (instead) => ({ ...instead, passedOver }),
      () => ({ ...choice, passedOver: t("{reason}, and {home} is not answering.", { reason: lack, home: home.region.title }) }),
    );
  }
  const later = byPurse.then(
    (choice) => (choice ? unlessUnable(choice) : byHome),
    (problem) => (problem.answer === "unknown" ? byHome : Promise.reject(problem)),
  );
  const meanwhile = byHome.then(
    (choice) => sleep(flicker).then(() => ({ ...choice, later })),
    (problem) => (declined(problem) ? Promise.reject(problem) : later),
  );
  return Promise.race([later, meanwhile]);
}

/** Returns what would have a purse refuse a payment, if its island says that anything would. */
async function whyUnable(home, purse, amount) {
  const { state, fenced, balance, limit } = await purse.refresh().then(() => purse.summary, () => ({}));
  const island = purse.region.title;
  if (await isDisowned(home, purse)) return t("Your purse on {island} is not confirmed by {home}", { island, home: home.region.title });
  if (state && state !== "open") return state === "closed" ? t("Your purse on {island} is closed", { island }) : t("Your purse on {island} is frozen", { island });
  if (fenced) return t("Your purse on {island} cannot be spent just now", { island });
  if (limit?.left < amount && balance >= amount) return t("Your purse on {island} has too little of its daily limit left", { island });
  return balance < amount && (balance ? t("Your purse on {island} has only {amount}", { island, amount: money.format(balance) }) : t("Your purse on {island} is empty", { island }));
}

/**
 * A purse and its home are in two ledgers, and a second payment from home would be gone until a boat brought it back.
 * So when one is to pay a sale, the other is asked whether it has. This returns that other, if there may be one, without
 * waiting for its island. Its `ask` comes to what `hasPaid` does, or undefined if there is no answer. Its `forestall` first
 * makes sure that no order on its way can change that.
 */
export async function otherAccount(wallet, payer, payeesRegion, sale) {
  const { home } = wallet;
  const loaded = () => wallet.purseRegions.includes(payeesRegion);
  function describe(region, find) {
    async function ask(prepare) {
      const account = await find();
      if (!account) return loaded() ? undefined : false; // A purse may be there, and know only the keys of older devices.
      await prepare?.(wallet.network, account, sale);
      return hasPaid(account, sale);
    }
    return {
      name: wallet.describe(region),
      isPurse: region !== home.region,
      ask: () => ask().catch(console.debug),
      forestall: () => ask(forestall).catch(console.debug),
    };
  }
  if (payer !== home) return describe(home.region, () => home);
  if (payeesRegion === home.region) return undefined;

  // Another device may have loaded a purse since this one last heard from home.
  const ruledOut = () => home.refresh().then(() => !loaded(), console.debug);
  if (!loaded() && (await ruledOut())) return undefined;
  return describe(payeesRegion, () => wallet.purse(payeesRegion));
}

/**
 * Returns { name, paid } for the account that has paid the sale of an order that failed, or sent the money for it. It is false
 * if none has, and undefined if that is unknown.
 */
export async function whoPaid(wallet, { address, about, receipt }) {
  // The payee's own ledger has said so, and the other account's island may be away for weeks.
  if (receipt?.refusal === "already_paid") return { name: t("One of your accounts"), paid: "paid" };
  const payer = await wallet.account(address);
  const paidHere = await hasPaid(payer, about.sale);
  if (paidHere) return { name: wallet.describe(payer.region), paid: paidHere };
  const other = await otherAccount(wallet, payer, wallet.network.region(about.region), about.sale);
  const paid = other ? await other.ask() : false;
  if (paid) return { name: other.name, paid };
  const saved = await wallet.outbox.savedFor(about.sale);
  return saved.some(({ state }) => state === "unknown") ? undefined : paid;
}
