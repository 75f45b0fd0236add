# Another phone paid again what a first visit after a migration had paid

- Kind: lost data
- State: fixed
- Test: `audit.TestASaleIsPaidOnceByTheFirstWalletAndTodays`

## How it showed

It is what [the fix in the outbox](a-first-visit-after-a-migration-paid-a-sale-twice.md) left, as the model that made it noted. One phone paid a code with the pages of 59ff19d, and another paid it with today's.

## What caused it

The old pages' id names no sale, so the payee's ledger did not file it.

## How it was fixed

From level 3 the ledger works out the ids that the first two wallets would give a payment, and takes a match to name its sale. That holds whichever phone pays first, here or abroad.

It had been rejected for its cost of over a hundred hashes. It now tries four ids of each wallet, and only for a payment whose memo ends in a reference and whose id names no sale.
Two other ways were weighed. A look-up by the new wallet adds a request to every scan, and misses an old phone that pays second. To turn the old pages away would stop a traveller who cannot reach home for new ones.

## What it cost

Twelve hashes for such a payment, which today's wallets and plain phones do not make for a sale. An old wallet that has been refused one sale four times is not recognised. Nor is any [below level 3](a-first-visit-at-level-2-names-no-sale.md).
