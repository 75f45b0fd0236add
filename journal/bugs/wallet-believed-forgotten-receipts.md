# The wallet believed receipts that a restore had forgotten

- Kind: wrong answer
- State: fixed
- Test: `web.TestThePagesBelieveNothingThatARestoreForgot`, `web.TestAVerdictIsNotRepeatedFromMemoryWhileTheRegionCannotBeAsked`

## How it showed

After a restore the wallet said "Paid" of a sale that the ledger no longer had. A device that remembered a forgotten refusal paid a code under its
second id, and another device paid it again under the first.

## What caused it

Saved receipts were taken for the truth, both to say how an order had ended and to choose a sale's id.

## How it was fixed

A screen asks the region before it repeats a saved receipt, and says that it is not confirmed meanwhile. A local payment that the region lacks is
shown as undone, and can be made again. A sale's later ids are found by asking the ledger, and the order is signed only for the generation that was
asked.

## What it cost

With no network, an old payment is shown with the time of its receipt, and not as "Paid". A second try at a sale takes one read more for each id.
