// @ts-check
// A sale is all in its screen's address, so a reload shows the same code.

/** @param {string | undefined} item @param {string} sale */
export const memoOf = (item, sale) => `${item ?? ""} #${sale}`.trim();

/** Where the account's history had got to when a sale began. @param {Record<string, string>} query */
export const placeOf = (query) => ({ after: Number(query.after ?? 0), at: Number(query.at ?? 0), history: query.history ?? "" });
