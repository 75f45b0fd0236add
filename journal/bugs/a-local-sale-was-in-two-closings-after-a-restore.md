# A local sale was in two closings after a restore

- Kind: wrong answer
- State: fixed
- Test: `web.TestALocalSaleThatIsPaidAgainAfterARestoreIsInOneClosing`

## How it showed

A tester, which was a model, closed a day, had the region restored from before its sale, and let the buyer pay it again, as the manual says. The closings added up to 24.80 for takings of 12.40.

## What caused it

A closing knew a repeated sale only by its export, which a local sale lacks.

## How it was fixed

A closing also keeps each local sale's order, payer and sum. Once lines have been lost, a sale that matches is not counted again.

## What it cost

The newest closing keeps up to 50,000 more entries in the browser. A sale that 0.4 closed is not among them, nor one that is paid again under another id.
