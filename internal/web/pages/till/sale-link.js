// @ts-check
// A sale is all in its screen's address, so a reload shows the same code.
//
// A link's memo is part of its sale's id, so a sale keeps one link whichever release shows it. The first release's sales
// have an `item`, which is in that memo. Ours say what they are `for`, which that release does not read.

/** @param {Record<string, string>} sale */
export const memoOf = (sale) => `${sale.item ?? sale.for ?? ""} #${sale.sale}`.trim();

/** The query of the link that pays a sale. @param {string} to @param {Record<string, string>} query */
export const requestOf = (to, { amount, sale, item, for: what }) => ({ to, amount, memo: memoOf({ item, sale }), sale, item: what });

// A link's time moves in steps, so that its square stands still for a camera. A step comes off a code's five minutes.
const timeStep = 30 * 1000;

/**
 * What a link tells a phone with no signal, whose orders would expire if it has missed the start of an era.
 *
 * @param {import("/lib/clock.js").Clock} clock
 */
export const eraOf = (clock) => (clock.era > 1 ? { era: clock.era, time: Math.floor(clock.now() / timeStep) * timeStep } : {});

/** Whether a short code comes to the same id as the sale's link. @param {Record<string, string>} query */
export const canBeTyped = ({ sale, item }) => !item && /^[0-9a-f]{8}$/.test(sale);

/** Where the account's history had got to when a sale began. @param {Record<string, string>} query */
export const placeOf = (query) => ({ after: Number(query.after ?? 0), at: Number(query.at ?? 0), history: query.history ?? "" });
