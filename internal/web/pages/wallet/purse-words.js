// @ts-check
// What the wallet says of a purse. Each sentence rests on what one island or the other has said.

import { moment, t } from "/lib/words.js";
import { anchorAt, entryFor } from "/wallet/anchors.js";
import { isHomecoming } from "/wallet/whereabouts.js";

const day = 24 * 3600 * 1000;

/** @typedef {import("/wallet/holdings.js").PurseWatch} PurseWatch */
/** @typedef {import("/wallet/moves.js").Move} Move */
/** @typedef {import("/wallet/whereabouts.js").Holding} Holding */

/**
 * @param {any} wallet
 * @param {any} region
 * @returns {Move[]}
 */
const movesWith = ({ home }, region) => home.moves.all.filter((/** @type {Move} */ move) => move.region === region.name);

/**
 * Says why a device can read no purse in a region, briefly and in full.
 *
 * @param {any} wallet
 * @param {PurseWatch} watch
 * @returns {[string, string]}
 */
export function whyUnread(wallet, { region, contact }) {
  const { home } = wallet;
  const [there, moves] = [region.title, movesWith(wallet, region)];
  const hasArrived = moves.some(({ state }) => state === "imported" || state === "received");
  if (!home.spends)
    return [t("Seen only by a device that can pay"), t("This device can only look, and a purse knows only the devices that can pay.")];
  if (contact === "looking" || home.moves.reading) return [t("Looking…"), t("Asking {island}…", { island: there })];
  if (contact === "in_doubt")
    return [t("Frozen until word comes from home"), t("It is frozen until {island} hears from {home}.", { island: there, home: home.region.title })];
  if (contact === "disowned")
    return [
      t("Not confirmed by {home}", { home: home.region.title }),
      t("The purse that {island} has is not the one that {home} knows, so it is not used. The next link or boat should put that right.", { island: there, home: home.region.title }),
    ];
  const isSilent = contact === "unreachable";
  if (home.removed && !isSilent)
    return [t("This device may no longer use it"), t("This device has been removed from the account, and may not use its purse.")];
  if (!hasArrived && moves.at(-1)?.state === "refunded")
    return [t("Its load came back"), t("The money that you sent to {island} came back to your account.", { island: there })];
  if (!hasArrived && !home.removed && home.summary?.pending.some((/** @type {any} */ { id, held }) => held && id === moves.at(-1)?.id))
    return [t("Held by a cap"), t("The money has reached {island}, which has a cap on what it takes from {home}.", { island: there, home: home.region.title })];
  if (!hasArrived && !home.removed && moves.at(-1)?.state === "pending")
    return [t("Waiting to hear"), t("The money has left {home}, which has yet to hear that it reached {island}.", { home: home.region.title, island: there })];
  if (isSilent) return [t("Out of reach from here"), t("{island} cannot be reached from here, and only it knows what a purse there holds.", { island: there })];
  if (!wallet.purseRegions.includes(region)) return [t("No purse there"), t("{island} has no purse for this device.", { island: there })];
  return [
    t("Nothing there for this device"),
    t("{island} has no purse that knows this device. It hears of a new device by the next link or boat.", { island: there }),
  ];
}

/**
 * Returns a few words on a purse, and the sum to show beside them, if there is one.
 *
 * @param {any} wallet
 * @param {PurseWatch} watch
 * @param {Holding} holding
 * @returns {{ words: string, balance?: number }}
 */
export function describePurse(wallet, watch, { balance, since }) {
  const { account, contact, region } = watch;
  // Until its history is read, its balance may hold a load that is also shown as on its way.
  const isAwaited = wallet.home.summary?.pending.some((/** @type {{ region: string }} */ sent) => sent.region === region.name);
  if (contact === "live" && isAwaited && !account.moves.isLevel) return { words: t("Looking…") };
  if (contact === "unreachable" && mayHoldUnheardLoad(wallet, watch)) return { words: t("Out of reach. What is on its way may have arrived") };
  if (contact === "live" && !since.length) return { words: readiness(account.summary), balance };
  const isUnread = (contact !== "live" && contact !== "unreachable") || wallet.home.moves.reading;
  const known = account?.balance(wallet.outbox);
  if (isUnread || (!known && !since.length)) return { words: whyUnread(wallet, watch)[0] };
  if (balance === undefined) return { words: t("Came home. Any rest is out of reach") };
  if (balance === 0 && since.length) return { words: t("Came home"), balance };
  if (!known) return { words: t("Arrived. Any spending is not counted"), balance };
  return { words: asOf(known.time, since), balance };
}

/**
 * Whether a purse's last balance is newer than the history that was read of it, while a load is on its way there.
 *
 * @param {any} wallet
 * @param {PurseWatch} watch
 */
function mayHoldUnheardLoad(wallet, { account, region }) {
  const known = account?.balance(wallet.outbox);
  if (!known || (account.moves.isLevel && !known.id)) return false; // A receipt has an id, and says nothing of moves.
  const arrived = new Set(account.moves.all.map((/** @type {Move} */ { id }) => id));
  return movesWith(wallet, region).some(({ id, state }) => state === "pending" && !arrived.has(id));
}

/**
 * @param {number} time
 * @param {Move[]} since
 */
export const asOf = (time, since) =>
  since.length ? t("As of {time}, with what you have moved since", { time: moment(time) }) : t("As of {time}", { time: moment(time) });

/** @param {{ state: string, fenced?: boolean, balance: number }} summary */
function readiness({ state, fenced, balance }) {
  if (state !== "open") return state === "closed" ? t("Closed") : t("Frozen");
  if (fenced) return t("Cannot be spent just now");
  return balance > 0 ? t("Ready to spend there") : t("Empty");
}

/**
 * Returns what a purse last held that home has since replaced, until something comes home from its island. Such a
 * purse sends home all that it has.
 *
 * @param {any} wallet
 * @param {PurseWatch} watch
 */
export function leftInReplaced(wallet, { region, replaced, account }) {
  if (!replaced?.balance) return undefined;
  // A traveller may find her old purse retired long before she can hear that from home.
  const isRetired = !replaced.anchor && Boolean(account?.summary?.anchor);
  if (!isRetired && replaced.anchor === anchorAt(wallet.home, region)) return undefined;
  const moves = movesWith(wallet, region);
  const hasCome = moves.some((move) => isHomecoming(move) && move.counterparty === replaced.address && !replaced.sent.includes(move.id));
  // Another device may have emptied it. Anything left would have come with the word that a later load had arrived.
  const wasEmpty = moves.some(({ time, settled = Infinity }) => time > replaced.time && settled + day < wallet.home.summary.seen);
  return hasCome || wasEmpty ? undefined : replaced;
}

/** When home was last told to ask for a purse, or 0. @param {any} wallet @param {any} region */
export function recalledAt({ outbox, home }, region) {
  /** @type {any[]} */
  const entries = outbox.entries;
  const recalls = entries.filter(({ about, state }) => about.recalls === region.name && state === "done");
  return Math.max(entryFor(home, region)?.recalled ?? 0, ...recalls.map(({ receipt }) => receipt.time));
}

/**
 * Says when home was told to ask for a purse, unless something has since come of that or replaced it.
 *
 * @param {any} wallet
 * @param {PurseWatch} watch
 */
export function describeRecall(wallet, { region, account, contact }) {
  const asked = recalledAt(wallet, region);
  const isEmpty = contact === "live" && account.summary.balance === 0;
  // A later load does not stop the recall, whose answer comes no later than the load's.
  const isOver = movesWith(wallet, region).some((move) => move.time > asked && (isHomecoming(move) || move.state === "imported"));
  if (!asked || isEmpty || isOver) return undefined;
  return t("Asked home {time}. Nothing has come yet", { time: moment(asked) });
}

/**
 * Warns that a purse with no anchor will be sent home, while it may still hold something.
 *
 * @param {any} wallet
 * @param {PurseWatch} watch
 * @param {Holding} [holding]
 */
export function describeRetirement({ home }, { region, account }, holding) {
  const entry = entryFor(home, region);
  if (!entry || !account?.summary || account.summary.anchor || !holding?.balance) return undefined;
  return entry.anchor
    ? t("Being replaced. It stops paying when {island} hears from {home}, and what is left comes home", { island: region.title, home: home.region.title })
    : t("An old kind of purse. The next upgrade sends it home, so load a new one before you travel");
}
