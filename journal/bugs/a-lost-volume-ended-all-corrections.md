# A region that had lost one old volume could never confirm

- Kind: lost data
- State: fixed
- Test: `audit.TestForgottenPaymentsAreCorrectedThoughOldHistoryIsLost`, `audit.TestNoCorrectionRestsOnLostHistory`, `lost_volume.txtar`

## How it showed

A tester restored a region from a salvage that lacked its oldest volume. 30.00 had gone abroad since, and 4.00 had come back. `confirm` said `busy` for ever, so nothing was corrected, and both payer and payee had the 30.00. The runbook also said to go on while `--history-later` was being refilled, though `confirm` failed in the same way until then.

## What caused it

A confirmation lists all trade since the beginning, and proves by its silence what the books do not hold. It had no way to say that it could not read a part.

## How it was fixed

If no node in reach has a volume, a page goes without it. It is signed as partial, and names the runs of exports that it could not read. `corrections` compares nothing in either region's gaps. It withholds each correction that something there could change, names the gaps and what it withheld, and exits 1. `confirm` exits 1 too, though it has written its file.

The runbook now says to let the refill finish before step 4.

## What it cost

A confirmation is of version 7. An older file is refused, and must be made afresh.

What lies in a gap is never checked. A refund of a payment there is left to the trustees. So are purses' debts, and forgeries and thefts at purses, between two regions of which either confirms in part. A correction whose proof was in the peer's lost volume needs `--unproved`. A volume that has rotted in one place on all five nodes, and is still there, is not passed over.
