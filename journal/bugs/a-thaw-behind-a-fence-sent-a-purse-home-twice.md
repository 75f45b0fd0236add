# A thaw behind a fence sent a purse home twice

- Kind: wrong answer
- State: fixed
- Test: `audit.TestAThawBehindAFenceDoesNotSendAPurseHomeTwice`

## How it showed

A backup held a frozen purse whose recall waited for the thaw. The thaw came, the money went home, and the region was restored. The registrars did the thaw again, as the runbook asks, and the member had the money twice.

## What caused it

The fix that made a recall wait out a freeze let a thaw make an export. A thaw is one of the few orders that pass a fence, so the purse was emptied before the trustees could charge it for the forgotten export.

## How it was fixed

A thaw behind a fence sends nothing. Home repeats its request in the new generation, and that is heard only after the corrections.

## What it cost

Nothing.
