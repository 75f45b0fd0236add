# A plain phone said "Paid" of what a restore forgot

- Kind: wrong answer
- State: fixed
- Test: `ussd.TestAfterARestoreOnlyWhatTheLedgerHasIsCalledPaid`

## How it showed

A model acting as a tester paid, and restored the region from an earlier backup. The menu said "Last: Paid", and a new try got "You have JUST PAID".

## What caused it

The gateway repeated the outcome that it had saved.

## How it was fixed

A payment of an earlier generation is looked up first. If the ledger lacks it, she is told to ask the office, since another region may have it.

That first dropped the warning before the same payment, and a second tester paid another region twice. The offer now says that it may have been paid, and takes 9.

## What it cost

One more read for each screen, for up to an hour. The gateway needs the new charter, as after any amendment.
