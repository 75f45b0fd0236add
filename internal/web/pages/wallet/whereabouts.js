// @ts-check
// Where each sum is. Home and each purse were last read at different times, and an island hears of an arrival weeks
// after it. Laid side by side, their words would show some sums twice and others nowhere. So for each move, whichever
// end has the later word decides.

// How far two islands' times may differ, for all that this file needs.
const skew = 3600 * 1000;

/** @typedef {import("/wallet/moves.js").Move} Move */
/** @typedef {{ id: string, region: string, amount: number, state: string, held?: boolean, payee?: string, memo?: string }} Export */

/**
 * The last that the device knows of one account.
 *
 * @typedef {object} Reading
 * @property {string} region
 * @property {string} [address]
 * @property {number} [balance] undefined if it has never been read
 * @property {number} time the region's, when the balance was so
 * @property {boolean} isLive
 * @property {boolean} isNewest whether it is the purse that home now has on that island
 * @property {boolean} isExact whether `moves` has been read just as far as the balance
 * @property {number} [recalled] when home was last told to ask for the purse
 * @property {Move[]} moves
 * @property {Export[]} pending
 */

/**
 * @typedef {object} Holding
 * @property {number} [balance] undefined if it cannot be told
 * @property {Move[]} since the other end's word of moves that the account's own reading lacks, and that `balance` counts
 */

/**
 * @param {Reading} home
 * @param {Reading[]} purses
 * @returns {{ home: Holding, purses: Map<string, Holding>, underWay: (Export & { from: Reading })[] }}
 */
export function whereabouts(home, purses) {
  const all = [home, ...purses];
  const arrived = new Set(all.flatMap(({ moves }) => moves.filter(isReceived).map(({ id }) => id)));
  const homeLacks = home.isLive ? [] : lackedBy(home, purses.flatMap(({ moves }) => moves));
  return {
    home: { balance: home.balance === undefined ? undefined : Math.max(0, home.balance + gain(homeLacks)), since: homeLacks },
    purses: new Map(purses.map((purse) => [purse.region, inPurse(purse, lackedBy(purse, sinceFounding(purse, home.moves)))])),
    underWay: all.flatMap((from) => from.pending.filter(({ id }) => !arrived.has(id)).map((sent) => ({ ...sent, from }))),
  };
}

/** @param {Move} move */
const isReceived = ({ state }) => state === "received";

/** Whether a move emptied its purse, as a payment to home does not. @param {Move} move */
export const isHomecoming = (move) => isReceived(move) && (move.purpose ?? "homecoming") === "homecoming";

/** What an account gains by moves, as their other end has them. @param {Move[]} moves */
const gain = (moves) => moves.reduce((sum, move) => sum + (isReceived(move) ? -move.amount : move.amount), 0);

/**
 * Leaves out home's moves with the purses that this one has replaced.
 *
 * @param {Reading} purse
 * @param {Move[]} moves
 */
function sinceFounding(purse, moves) {
  if (!purse.isNewest) return moves;
  const [opening] = purse.moves;
  const first = moves.find(({ id }) => id === opening?.id)?.time ?? 0;
  return moves.filter((move) => (isReceived(move) ? move.counterparty === purse.address : (move.settled ?? first) >= first));
}

/**
 * Returns the finished moves that came after a reading. An old one may be missing from it for other reasons, such as a
 * restore, so the time must fit too.
 *
 * @param {Reading} reading
 * @param {Move[]} theirs
 */
function lackedBy({ region, time, isLive, isExact, moves, pending }, theirs) {
  const known = new Set([...moves, ...pending].map(({ id }) => id));
  /** @param {Move} move */
  const mayBeLater = (move) => (isExact ? (move.settled ?? move.time) > time - (isLive ? 0 : skew) : move.time > time);
  const finished = theirs.filter((move) => move.region === region && (isReceived(move) || move.state === "imported"));
  return finished.filter((move) => !known.has(move.id) && mayBeLater(move));
}

/**
 * A purse goes home whole, so only later loads can be left in it. Of a load that was sent before the homecoming came,
 * only the sums can show whether it was later, or else that it followed the recall.
 *
 * @param {Reading} purse
 * @param {Move[]} since
 * @returns {Holding}
 */
function inPurse({ balance, time: read, recalled = 0 }, since) {
  if (!since.length) return { balance, since };
  const emptied = since.findLastIndex(isHomecoming) + 1;
  if (!emptied) return { balance: Math.max(0, (balance ?? 0) + gain(since)), since };
  const left = (balance ?? 0) + gain(since.slice(0, emptied));
  const loads = since.slice(0, emptied).filter((move) => !isReceived(move));
  const afterwards = gain(since.slice(emptied));
  if (loads.some((_, first) => gain(loads.slice(first)) === left)) return { balance: left + afterwards, since };
  const [last, earlier] = since.filter(isHomecoming).reverse();
  const stayed = recalled > (earlier?.time ?? read - skew) ? loads.filter(({ time }) => time > recalled) : [];
  if (left && stayed.length && (balance || stayed.length < loads.length)) return { balance: gain(stayed) + afterwards, since };
  // The purse may have been paid since it was read, so no sum rules a load out. Its first load cannot be later.
  const mayBeLater = left && loads.slice(balance ? 0 : 1).some(({ amount, settled = Infinity }) => amount <= left || settled > last.time - skew);
  return { balance: mayBeLater ? afterwards || undefined : afterwards, since };
}
