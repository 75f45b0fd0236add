# A till said "Waiting for payment" of a paid sale

- Kind: wrong answer
- State: fixed
- Test: `web.TestATillReloadedAfterMidnightKnowsThatItsSaleIsPaid`, `web.TestATillDoesNotWaitForASaleThatACorrectionMayHavePaid`, `web.TestThePagesBelieveNothingThatARestoreForgot`

## How it showed

A till that was reloaded after midnight waited for a sale that had been paid, if a screenful of lines had come since. So did one whose payment a
restore forgot and a correction made good.

## What caused it

The till read back only to midnight, and knew a payment only by its memo, which a correction does not bear.

## How it was fixed

A sale's address says where the history stood when it began, and the till reads back to there before it says that it waits. It does not say so after a
restore, or after a correction of the sale's amount, and tells the trader to ask first.

## What it cost

A till that opens an old sale reads all the lines since.
