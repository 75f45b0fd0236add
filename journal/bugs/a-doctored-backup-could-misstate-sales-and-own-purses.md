# A doctored backup could misstate paid sales, and payments between a member's purses

- Kind: weak check
- State: fixed
- Test: `audit.TestABackupThatMisstatesWhichSalesArePaidDoesNotVerify`, `audit.TestABackupThatMisstatesWhatAPursePaidToItsMembersOtherPurseDoesNotVerify`

## How it showed

An independent review of [the purses' fixes](../reviews/long-purses-and-sales.md) found it. A backup still verified with those rows dropped, added or changed.
Restored from it, a region would take a sale's payment twice or never, and repay a theft twice or not at all.

## What caused it

The deep audit compared neither table with the history.

## How it was fixed

It holds the paid sales, and what was moved back of them, to the lines. It holds the payments between one member's purses to their signed outcomes.

## What it cost

The deep audit keeps in memory each export that a purse delivered outside its home region, and opens their outcomes.
