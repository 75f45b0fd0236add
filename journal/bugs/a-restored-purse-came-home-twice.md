# A restored purse came home twice

- Kind: lost data
- State: fixed
- Test: `audit.TestAPurseThatWentHomeDoesNotGoAgainThoughCorrectionsComeLate`, `audit.TestAThawAfterTheFenceDoesNotSendAPurseHomeTwice`, `audit.TestAPurseDoesNotGoHomeAgainWhenEachEndLosesHistoryInTurn`, `audit.TestWhatAnUncorrectedPurseTookHomeIsChargedThereOnce`, `audit.TestEachMemberHasWhatIsTheirsThoughTreasuriesAreEmptyAndConfirmationsLate`

## How it showed

A tester of the operator's tools found it, on real processes. Ada paid 60 of her purse's 100 to a third region, and had the other 40 sent home. The purse's region
was restored, and reopened before that third region had confirmed. The 60 went home too, with no order of hers. The treasury paid the shop, and no tool said so.

## What caused it

Home repeated its last recall in every new generation, and only the purse remembered having honoured it. The [earlier fix](a-thaw-behind-a-fence-sent-a-purse-home-twice.md)
took all corrections to come before the fence was lifted. And a purse's debt could be charged only to a stranded load.

## How it was fixed

A recall is answered: its homecoming names it, or a record says that nothing was left. Home does not repeat one that has been answered. A correction of a homecoming
teaches either end the same, and a region that loses history drops the recalls that waited for a thaw.

A recall that had no answer is still honoured, and may take more than the purse truly has, as any order may before the corrections are in. So home keeps the sum that each purse has
sent home, `corrections` says NOT FINAL, and `--spent-loads` charges the debt to that sum.

## What it cost

A control record, a list in confirmations, a table, and a field in two rows. They share the new formats of slices, confirmations and the store with other fixes. A purse that had gone home, and to
which a voided local payment gives money back, keeps that until its owner asks again. Trustees who believe a restored region's false claim of a debt can now be asked
for all that the purse has sent home, and not only for its stranded loads.
