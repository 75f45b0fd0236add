# A top-up or a purse left a region that was unreconciled

- Kind: lost data
- State: fixed
- Test: `losses.TestNoMoneyLeavesAnUnreconciledRegion`, `ledger.TestATopUpWaitsForTheReconciliationAndThenComesUnasked`, `ledger.TestAPurseGoesHomeOnlyOnceItsRegionIsReconciled`

## How it showed

A tester, which was a model, paid 100.00 abroad after a backup, and restored the region. A payment and a load were answered `unreconciled`, but a standing allowance sent the same 100.00 again. The judge found the same of a treasury's allowance, and of a purse that its holder sends home.

## What caused it

The guard was a list of orders, and a top-up is no order. A purse was let go on purpose, "since that pays nobody", but what it takes home may be money that the lost history had spent.

## How it was fixed

Every export is made by `lock`, which takes the reason for it and asserts `mayLeave`. So a new way out cannot pass unasked.
From level 5 a top-up is declined meanwhile. Once the trade is reconciled, home says the terms again, and the purse asks again by itself. Without that, every low purse would have had one payment refused after each restore.
The order at a purse is answered `unreconciled`, and the wallet sends a recall from home instead, which waits.

## What it cost

After a restore, top-ups and homecomings wait for the corrections, which may take a boat. Below level 5 they leave as before.
