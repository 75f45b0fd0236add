# A phone's first visit after a migration paid a sale twice

- Kind: lost data
- State: fixed
- Test: `web.TestASaleThatTheFirstWalletSavedIsNotOfferedAgain`

## How it showed

A model acting as a tester found it. After a migration from 59ff19d, a phone paid a till's code with the pages that it had kept. Its new pages offered the same code again, and the ledger took it.

## What caused it

The first release pays a sale under an id that names no sale, and saves the order without the sale's name. The migration names only the sales that were paid before it.

## How it was fixed

The outbox works out the sale of such a saved order from its address, amount and memo.

Having the ledger recognise the old ids was rejected. It would cost over a hundred hashes for each payment whose memo ends in a reference, for ever, to guard one visit.

## What it cost

Only that phone knows. [Another phone of hers](another-phone-paid-a-first-visits-sale-again.md) could still pay the same code.
