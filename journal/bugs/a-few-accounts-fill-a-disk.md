# A few accounts fill a region's disks

- Kind: security
- State: fixed
- Test: `budget.TestHeavyWritersTogetherCannotBringADiskLow`, `budget.TestHonestLoadIsNotHeldUpOnASmallDisk`, `node.TestWritersWhoHaveTakenHalfTheRoomWaitBeforeTheDisksAreLow`, `replica.TestPursesCannotShrinkTheBudgetsOfMembers`

## How it showed

Ten accounts that wrote all that their budgets allowed brought a disk of 256 GB low within two days, and filled it on the sixth. This was played on the budgets alone, with a fake clock.

## What caused it

Each account has a budget of its own, and nothing bounds their sum. Budgets shrink only for the last gigabyte.

## How it was fixed

Every replica sums what all members' accounts write beyond a shopper's megabyte, and forgets it over about 30 days. Nodes tell each other their free room. While that sum is more than a majority of the disks
have left above the floor, all budgets are a sixty-fourth of their size, and they shrink further, to a 512th, if the room goes on falling. Ten accounts now leave a disk of 256 GB with room to spare after
two months, and 200 do after a week. Thousands of accounts that each write like a busy shopper need [a bound of their own](a-crowd-of-accounts-fills-a-disk.md).

## What it cost

Nodes' messages carry one more number, so their protocol's version is raised. Once heavy writers have taken half of the free room, an honest firm waits with them until room is made or registrars raise its budget,
and every order costs a node a round trip to its leader, as it does when disks are low.
