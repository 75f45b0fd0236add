# Cancels of held exports blocked their stream

- Kind: load
- State: fixed
- Test: `ledger.TestCancelsOfWaitingExportsOpenEachSliceOnceInWhateverOrder`, `ledger.TestLateCancelsOpenNoSliceThoughAnotherExportWaits`

## How it showed

A tester, which was a model, had a firm cancel 40,000 payments that a cap held. They were answered at 30 to 100 a second, with 200 kB written for each. A revocation waited behind them, and the revoked phone emptied its purse.

## What caused it

A request is compared with the root that its export has in the archived slice. Opening a full slice counted as all that an entry may do, so each request went alone, and brought the slice along. While any export waited, late cancels were charged for a slice too, though they open none.

## How it was fixed

From level 5, the first request to open a slice keeps the mark of each of its exports in the hot state. The others need no slice, in whatever order they come. A late cancel is charged for none. [Opening a slice once](../opening-a-slice-once.md) has the figures.

## What it cost

Eight bytes for each export of such a slice, until a release opens it. A lone cancel works out up to 4,096 roots, once. Roots are compared by their first eight bytes, as refunds and corrections compare them.
