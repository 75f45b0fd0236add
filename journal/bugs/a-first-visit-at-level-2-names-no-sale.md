# Below level 3, a first visit after a migration names no sale

- Kind: lost data
- State: fixed
- Test: `audit.TestASaleIsPaidOnceByTheFirstWalletAndTodaysAtLevel2`, `audit.TestASaleThatTheFirstWalletFailedToPayAtLevel2CanBePaid`, `audit.TestASaleThatTheFirstWalletPaidCanBePaidAgainOnceItIsWhollyRefunded`

## How it showed

It is what a model left of [another phone's second payment](another-phone-paid-a-first-visits-sale-again.md). In a network that the last release migrated, a sale that the old pages pay before level 3 is activated can be paid again from another phone.

## What caused it

The old pages' id names no sale.

## How it was fixed

From level 4, a region that took orders before level 3 works out the old pages' ids for each sale, and asks whether the account has used one. If so, the order's proposer brings that receipt, and a sale that it paid is refused as `already_paid`, unless all of that has been given back.
To go by the used id alone was simpler, but would have called a refused try a payment. To file the old sales at the activation would have needed every closed volume.

## What it cost

In such a region, up to six hashes and four look-ups of an id for each sale. No other region pays anything.
The ids are one account's, so [her other account can still pay the sale](an-unfiled-sale-is-paid-again-from-the-other-account.md).
