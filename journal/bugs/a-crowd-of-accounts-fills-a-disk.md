# A crowd of accounts fills a region's disks

- Kind: security
- State: fixed
- Test: `budget.TestFiveThousandAccountsCannotFillADiskInAWeek`, `budget.TestACrowdCannotBringADiskLowInThreeWeeksNorHoldUpAShopper`, `budget.TestACrowdIsRememberedAfterARestartAndLetGoWhenRoomIsMade`

## How it showed

Five thousand accounts that each wrote a megabyte in ninety minutes filled a disk of 256 GB within a week. This was played on the budgets alone, with a fake clock. One registrar can open that many.

## What caused it

Each account had an allowance that never shrank, and accounts cost a registrar nothing. [Budgets that follow the free room](a-few-accounts-fill-a-disk.md) stopped at that allowance.

## How it was fixed

From level 2, the bound is on the sum. Once all accounts together have lately written more than the disks have left, they share the rate at which that room would last a week, by fair queueing.
So the room falls by a factor of e in a week, whatever the size of the crowd. After three weeks, 5,000 accounts leave 7.4 GB of a disk of 256 GB, and 20,000 leave 4.8 GB. A shopper never waited in either run.

| Option | Result |
|---|---|
| Shrink every allowance to a 32nd | Built, and not kept. It stopped 5,000 accounts, but 20,000 brought the disk low on the fifth day. Any fixed allowance loses to more accounts |
| Hold back whoever is above half of the mean | Not built. On paper the wait grows only with the logarithm of an order's size, so long payrolls get through |
| An allowance by balance, or by registrar | Not built. The first makes the poor wait, and the second is no help where one registrar opened everybody |

## What it cost

A crowd still gets the first half of the room, and the rest lasts weeks and not for ever. Nothing tells it from members: a busy stall waits with it until registrars raise its budget.
Each account may also write 4 KiB and one more order before it first waits. For a registrar's two million that is 8 GB, or far more if each order is a long payroll.
An honest region that is under a week from full is rationed in the same way, where before it ran on and then stopped. With room to spare, an order costs one more addition.
Debts to the crowd's rate are not saved, so a node that restarts lets each account run ahead once more.
