# The runbook undersized disks for trade between regions

- Kind: wrong answer
- State: fixed
- Test: `courier.TestTradeOnALiveLinkTakesNoMoreDiskThanTheManualSays`

## How it showed

On a live link an import kept over 500 bytes and an export over 650, where the runbook said 32 and 243.

## What caused it

Its figures were measured on a flood. Ordinary trade crosses one payment to a slice, and each end keeps every slice with its checkpoint and its proof.

## How it was fixed

The runbook gives both figures, and sizes disks by the larger. The test reads them from there.

## What it cost

Nothing.
