# The loss oracle took a wrong homecoming for its own excuse

- Kind: weak check
- State: fixed
- Test: `losses.TestAHomecomingOfALaterLoadIsNoExcuseForItself`

## How it showed

By review of three excuses that had been added for stories of stated limits.

## What caused it

More homecomings than recalls excused any shortfall in the purse, but a load that goes home unasked is itself one more homecoming.
An export counted as forgotten at both ends if the purse's region had ever been restarted, even before it. What level 1 had repaid of a thief's spending was taken on the ledger's word.

## How it was fixed

No homecoming in the holder's books may hold a later load. The holder must have gone back after the export. The repayment may not exceed what the thief's keys spent.

## What it cost

Nothing.
