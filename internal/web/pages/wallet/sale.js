// A till's code is paid once, because every device derives the same order id from it, and the ledger decides each of an
// account's ids once. Ids belong to an account, so no stranger can use one up. An id is a digest of all that the order
// pays, so no other code can borrow it.

import { sha256 } from "/lib/bytes.js";
import { stands, usedUp } from "/lib/outbox.js";

/** Names a sale, however its link happens to spell the address and the amount. */
export const saleDigest = ({ region, number }, amount, memo = "", reference) =>
  sha256(JSON.stringify(["islandline sale", region.id, number, amount, memo, reference]));

// A refusal uses an id up, and the member may come back with more money, so each account has a sequence of ids for a
// sale. A device moves to the next only on the ledger's receipt for a refusal. So at most one of them is ever paid.
const nthID = async (account, sale, n) => (await sha256(JSON.stringify([sale, account.address, n]))).slice(0, 32);

/** The first of the account's ids for a sale that this device does not know to be refused. */
export async function saleID(outbox, account, sale) {
  for (let n = 0; ; n++) {
    const id = await nthID(account, sale, n);
    if (!usedUp(outbox.get(id))) return id;
  }
}

/** The order by which this device has paid a sale, or may have, from whichever account. */
export const givenFor = (outbox, sale) => outbox.entries.find((entry) => entry.about.sale === sale && stands(entry));

/** Asks an account's region whether it has paid a sale. Throws if that cannot be learned. */
export async function hasPaid(account, sale) {
  for (let n = 0; ; n++) {
    try {
      const receipt = await account.ask(`/orders/${await nthID(account, sale, n)}`);
      if (!receipt.refusal) return true;
    } catch (problem) {
      if (problem.code === "not_found") return false;
      throw problem;
    }
  }
}
