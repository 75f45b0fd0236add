# The deep audit holds every till sale in memory

- Kind: crash or hang
- State: fixed
- Test: `audit.TestTheDeepAuditsMemoryDoesNotGrowWithSalesOnAMembersOwnIsland`

## How it showed

A tester of [a fix](home-and-a-purse-abroad-both-paid-a-till-at-home.md) measured it. With half a million and a million sales, `audit --deep` peaked at 500 and 528 MiB, where it had taken 357 and 233.
Each was one run. By the sizes of its records, it takes 200 to 300 bytes a sale.

## What caused it

That fix. The ledger now notes its own members' sales, so the audit must too, and it keeps them in a map. Before, it kept only those of visitors and imports.

## How it was fixed

The audit asks the books which payment of a sale came last. If that is the one in hand, and it has met no other, it only counts the sale. In the end the count must equal the books' rows.

## What it cost

One more read of the store for each sale. [Recovery by cases](../recovery-by-cases.md#the-deep-audits-memory) has the figures.
