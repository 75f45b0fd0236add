# Machines given up for lost spent what the restored region had spent

- Kind: lost data
- State: fixed
- Test: `node.TestARegionThatWasLongOffSpendsOnlyOnItsOperatorsWord`, `ledger.TestAHeldRegionMovesNoMoneyUntilThatVeryHoldIsEnded`, `ledger.TestARestoredRegionSpendsNothingUntilItsFormerMachinesWouldBeHeld`, `clock.TestAnOutageIsToldFromClocksThatWereSet`, `consensus.TestAnOutageIsToldAgainIfItsEntryIsLost`, `cli.longoff.txtar`

## How it showed

A week after a restore, three of the old machines were switched on. A member spent her balance there a second time, as an export, and a peer that had not heard of the restore credited it.

## What caused it

Only the restore's amendment could stop the old machines, and in a split nothing brings it.

## How it was fixed

The charter has a term, `max_outage_seconds`, which is a day unless the founders choose another. The leader writes in each entry how long the region was off before it.
After longer than the term the region is *on hold*: it takes no order and no import until its operator runs `islandline reopen`. That needs no link, and no peer or amendment can do it.
A restored region must run for the same term before its fence can be lifted, unless the amendment states that the old machines are destroyed.
So machines that stay off until the restored region spends can spend nothing.

Clocks that are set ahead under a running leader are no outage. Clocks that were wiped show none until they are set, and the region is held then.
[What remains](lost-machines-that-cannot-know-still-spend.md) is open.

## What it cost

A region that was off for more than a day, or that restarts with three clocks a day ahead, takes no payments until an operator speaks. A restored region is read-only for a day, unless the trustees say otherwise.
Each entry is a byte longer. The log, the store, the bookmark and the protocol between nodes each have a new version.
