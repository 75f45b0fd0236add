# Below level 3, a first visit after a migration names no sale

- Kind: lost data
- State: open
- Test: `audit.TestASaleIsPaidOnceByTheFirstWalletAndTodaysAtLevel2`

## How it showed

It is what a model left of [another phone's second payment](another-phone-paid-a-first-visits-sale-again.md). In a network that the last release migrated, a sale that the old pages pay before level 3 is activated can be paid again from another phone.

## What caused it

The old pages' id names no sale.

## What was tried

The ledger recognises those ids from level 3. Level 2's rules are frozen. That file has the two other ways that were weighed.

## Known issue

It is in [the limits](../../docs/limits.md#known-issues).
