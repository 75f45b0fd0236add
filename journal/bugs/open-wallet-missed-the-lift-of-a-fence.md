# An open wallet said that its island took no payments after the fence was lifted

- Kind: wrong answer
- State: fixed
- Test: `store.TestAWatchEndsWhenItsRegionStopsOrStartsTakingPayments`, `web.TestAnOpenTillStartsAfreshAfterARestore`

## How it showed

A tester of the clients found it in Chromium. The warning stayed until a reload, even above a payment made since.

## What caused it

A feed gives the account once, as it opens. A lift adds no line and ended no feed. Nor did the start or the end of a hold.

## How it was fixed

Whether the region takes payments is one of a watch's terms, so its feeds end when that changes, and each page reads the account afresh.

## What it cost

Every feed connects again once at such a change, as it does at a restart.
