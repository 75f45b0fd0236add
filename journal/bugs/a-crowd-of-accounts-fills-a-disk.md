# A crowd of accounts fills a region's disks

- Kind: security
- State: open
- Test: `budget.TestFiveThousandAccountsCannotFillADiskInAWeek`

## How it showed

Five thousand accounts that each wrote a megabyte in ninety minutes filled a disk of 256 GB within a week. This was played on the budgets alone, with a fake clock. One registrar can open that many.

## What caused it

Each account may write that much without a record being kept, and is never made to wait for it.

## What was tried

[Budgets that follow the free room](a-few-accounts-fill-a-disk.md) stop hundreds of accounts, by making the heaviest wait first. They stop at the allowance that every member has. A smaller one
would only ask for more accounts, which cost a registrar nothing: a region's own 45,000 members, paying 4,000 times a second, write faster than these do.

A review built that smaller one: all writing counted towards half of the room, after which every allowance shrank to a 32nd. Played in the same way, it stopped 5,000 accounts, so this test passed.
But 20,000 brought the disk low on the fifth day, and an honest stall with 200 orders in ninety minutes had to wait from the first. It was not kept.

## Known issue

Payments cost nothing, so whoever holds thousands of accounts, as a dishonest registrar can, can fill a region's disks within a week. An alarm says that the disks are filling, but no budget stops it.
