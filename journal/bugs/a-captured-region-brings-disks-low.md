# A captured region brings every other region's disks low in a week

- Kind: security
- State: open
- Test: `budget.TestOneRegionsCargoAndPursesCannotBringADiskLowInAWeek`

## How it showed

One region's cargo and its purses together wrote 253 GB in under a week. This was played on the budgets alone, with a fake clock. A region whose disks are low takes no imports from anyone.

## What caused it

The two budgets are fixed, at some 160 GB a week each, whatever the size of the disk. They shrink only once it is low.

## What was tried

Nothing. The likely fix is to scale both to the free room.

## Known issue

A captured region can nearly fill another's disks within a week, while an alarm names it. Local payments go on there, but payments from all other regions wait until room is made.
