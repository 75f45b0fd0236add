# A restore could double the charter's cap on inflow

- Kind: security
- State: fixed
- Test: `audit.TestTheChartersCapThatALostHistoryFilledIsNotFilledAgain`, `audit.TestARenewedCapNeedNotWaitForTheCorrections`, `audit.TestALiftStatesEveryCap`, `losses.TestSearchTheChartersCap`

## How it showed

A model acting as a tester found it. Under a cap of 100.00 a region took 100.00, was restored from before that, and took 100.00 more. The correction then credited the first.

## What caused it

The count under the charter's cap stood as the backup had it. We thought that it was right once the corrections were booked, but no correction counted either.
A lift that returned a pair from its own cap to the charter's also began a count afresh.

## How it was fixed

From level 3, a restart after a loss leaves the charter's cap no room until the pair is reconciled. What corrections credit meanwhile counts against it.
A pair that a lift returns to the charter's cap counts as full. The loss search has a clause for the cap, and a family in which imports are held after every loss.

[To count every cap as full](../caps.md) would have stopped all inflow until the trustees renewed it.

## What it cost

After a restore or a fork, a peer's payments wait until its corrections are booked, or the trustees renew the cap. `cap_reached` says so.
Forgotten payments the other way make no room, since that would rest on the peer's word. So the count may be too high until the next renewal.
A rollback that nobody has noticed yet still takes a second cap, as does a region below level 3.
