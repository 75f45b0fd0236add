# An import on a home from before the migration moved a live ledger aside

- Kind: lost data
- State: fixed
- Test: `migrate.TestANetworkOfTheSecondReleaseGoesOnWhole`

## How it showed

A model acting as a tester saw it in the code. With the old charter put back in a migrated node's home, `migrate import` moved the live ledger aside and founded the region again from its opening. On all five nodes, everything since could have been spent twice.

## What caused it

Only the home's charter said whether the node had migrated.

## How it was fixed

The log is asked too. Neither release that migrates wrote a log that this one can read, so a log that names this node and a lineage is from after the migration, and the import refuses.

That first refused too much, as a model acting as a tester found on real nodes. This release, started on an empty disk before the import, makes an empty log under the old pin. So a log now counts only if it has committed something, or names another lineage than the pin. `datadir.TestAnEmptyLogOfThePinnedLineageIsNoMigratedLedger` shows it.

## What it cost

Nothing. A node whose data is lost as well cannot tell.

The same tester found a gap, which is open and has no test. With the old charter put back and only `data/log` lost, the import still moves the migrated store aside. Nothing is deleted. The store is not asked which release wrote it, and that was not tried.
