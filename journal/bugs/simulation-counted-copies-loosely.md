# The simulation counted an entry's copies seldom, and loosely

- Kind: weak check
- State: fixed
- Test: `sim.TestEveryPromiseHoldsOnFixedAndFreshSeeds`

## How it showed

By reading. An entry could have been applied with fewer than three synced copies, and no run would have said so.

## What caused it

Only every eighth entry was looked for on the disks, and any retired or emptied node counted as a copy.

## How it was fixed

Every entry is looked for. A node that has lost its log counts only if the log that it lost had synced that entry.

## What it cost

The simulation reads the disks eight times as often.
