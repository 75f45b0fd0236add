# A captured region brings every other region's disks low in a week

- Kind: security
- State: fixed
- Test: `budget.TestOneRegionsCargoAndPursesCannotBringADiskLowInTwoMonths`, `budget.TestWhatWasWrittenLatelyStillTightensBudgetsAfterALoad`

## How it showed

One region's cargo and its purses together wrote 253 GB in under a week. This was played on the budgets alone, with a fake clock. A region whose disks are low takes no imports from anyone.

## What caused it

The two budgets are fixed, at some 160 GB a week each, whatever the size of the disk. They shrink only once it is low.

## How it was fixed

Each of the two budgets now remembers what it has let through in about the last 30 days. While that is more than the disks have left above the floor, that region alone gets the small budget that all get
when disks are low. Other regions' cargo goes on.

## What it cost

An honest backlog that needs more than half of the free room slows to a kilobyte a second once it has taken that half, until room is made. Nothing of it is lost.
