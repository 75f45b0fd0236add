# The deep audit holds every till sale in memory

- Kind: crash or hang
- State: open
- Test: `audit.TestTheDeepAuditsMemoryDoesNotGrowWithSalesOnAMembersOwnIsland`

## How it showed

A tester of [a fix](home-and-a-purse-abroad-both-paid-a-till-at-home.md) measured it. With half a million and a million sales, `audit --deep` peaked at 500 and 528 MiB, where it had taken 357 and 233.
Each was one run. By the sizes of its records, it takes 200 to 300 bytes a sale.

## What caused it

That fix. The ledger now notes its own members' sales, so the audit must too, and it keeps them in a map. Before, it kept only those of visitors and imports.

## What was tried

Nothing: it was found in the round's last minutes. The fix was kept, since its bug was a wrong answer. The audit could take the sales in several passes, as it does ids.

## Known issue

`audit --deep` and `backup verify` need some 250 MB more memory for each million till sales that a region has ever made. In a busy region that can reach tens of GB within a year, and they then fail on a small machine. Payments are not affected.
