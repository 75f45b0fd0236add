# A thief blocks mandates until the year ends

- Kind: crash or hang
- State: fixed
- Test: `ledger.TestAThiefsMandatesMakeRoomAndStillCollectNoPeriodTwice`

## How it showed

A tester, which was a model, gave 32 yearly mandates with a stolen key, and collected a cent under each. After the recovery the owner could give none.

## What caused it

An ended mandate kept its place until its last period was over, so that it could not be given again and collect twice.

## How it was fixed

From level 5 it leaves her list, and keeps its row in case it is given again.

## What it cost

Such a row stays for ever, like the order that made it.
