# A sale could be paid again after a migration

- Kind: lost data
- State: fixed
- Test: `migrate.TestANetworkOfTheSecondReleaseGoesOnWhole`

## How it showed

Each of the first two wallets derived a sale's id in its own way, and today's in a third. So a code that was scanned again got a new id.

## What caused it

Their ids do not name the sale, so the ledger's table of paid sales began empty.

## How it was fixed

The import files each payment received whose memo ends in a sale's reference, under the names that its link and its short code have today.
An export that is sent again gets the name too, but only if its id is an old wallet's. By the memo alone, the second of two like payments would have come back.

The other way was for the wallet to look up both old ids. That adds requests to every scan for ever, and would miss a plain phone and a payment by code.

## What it cost

One or two rows for each old sale. No payment does more work.
