// @ts-check
// A purse is named by an anchor, which home chooses. Home can replace a purse by one with another anchor and address, and
// whoever has stolen an island's keys can make one up. A purse from before the network's switch has no anchor.

/**
 * The last that a device saw of a purse that it can no longer find.
 *
 * @typedef {{ address: string, anchor?: string, balance: number, time: number, sent: string[] }} Replaced
 */

/**
 * @param {any} home
 * @param {{ name: string }} region
 * @returns {{ anchor?: string, recalled?: number } | undefined}
 */
export const entryFor = (home, { name }) => home.summary?.purses.find((/** @type {any} */ { region }) => region === name);

/**
 * @param {any} home
 * @param {{ name: string }} region
 */
export const anchorAt = (home, region) => entryFor(home, region)?.anchor;

/**
 * @param {any} home
 * @param {any} purse
 */
export const isNamedByHome = (home, purse) => purse.summary?.anchor === anchorAt(home, purse.region);

/**
 * Whether home says now that its purse there is another. Home's earlier word may be out of date, and must strand no traveller.
 *
 * @param {any} home
 * @param {any} purse
 * @returns {Promise<boolean>}
 */
export async function isDisowned(home, purse) {
  const differs = () => Boolean(purse.summary?.anchor && entryFor(home, purse.region)) && !isNamedByHome(home, purse);
  return differs() && home.contact !== "unreachable" && home.refresh().then(differs, () => false);
}

/**
 * Home retires a purse with no anchor unasked, and no line tells of that. So it is asked while it still names one.
 *
 * @param {any} home
 * @param {{ name: string }} region
 */
export function lookForRetirement(home, region) {
  if (entryFor(home, region) && !anchorAt(home, region) && home.contact === "live") home.refresh().catch(() => {});
}

/**
 * @param {any} wallet
 * @param {any} purse
 */
export function noteReplaced({ network, home, outbox }, purse) {
  const { address, region, summary, moves } = purse;
  const { balance = 0, time = 0 } = purse.balance(outbox) ?? {};
  const sent = moves.all.map((/** @type {{ id: string }} */ { id }) => id);
  return network.shelf.put(`replaced/${home.address}/${region.name}`, { address, anchor: summary?.anchor, balance, time, sent });
}

/**
 * @param {any} wallet
 * @param {{ name: string }} region
 * @returns {Promise<Replaced | undefined>}
 */
export const replacedPurse = ({ network, home }, region) => network.shelf.get(`replaced/${home.address}/${region.name}`);
