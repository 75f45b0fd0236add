# The console offered to ask back a payment that it called sent back

- Kind: wrong answer
- State: fixed
- Test: `web.TestATreasurerSeesThatAWageIsOnItsWayAndThatItCameBack`

## How it showed

A model that repeated the browser tests under contention saw that test fail once. A row said "Sent back" and still offered "Ask back".

## What caused it

The link followed the history, and the badge followed a later read of the export. The money came back between the two.

## How it was fixed

The later read takes the link away too. The test now also hides the returned lines from the history, so it meets that order of events every time.

## What it cost

Nothing.
