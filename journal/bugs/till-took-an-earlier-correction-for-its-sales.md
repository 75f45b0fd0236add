# A till took an earlier correction for its sale's

- Kind: wrong answer
- State: fixed
- Test: `web.TestATillDoesNotWaitForASaleThatACorrectionMayHavePaid`

## How it showed

A sale that began just after a correction of the same amount was said to be perhaps paid by it.

## What caused it

A correction counted if its time followed the sale's. But a till's idea of the region's time lags by as long as its last answer took to come.

## How it was fixed

Only the lines' numbers count, unless the ledger has been restored since the sale began.

## What it cost

Nothing.
