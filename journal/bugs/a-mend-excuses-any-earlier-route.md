# After a mend, a backup may bring any earlier past of the charter

- Kind: security
- State: open
- Test: `charter.TestAMendExcusesOnlyTheRoutesThatItsSignersKnew`

## How it showed

In an independent review. Once a fork has been mended, former trustees can make up another route to the charter that the mend amends, and a restore takes a backup that holds it.
The keys in office are the true ones, but the deep audit then judges old orders by the made-up past.

## What caused it

A mend names the hash at which the branches met, and not the branches.

## What was tried

A restore was made to refuse every route but the home's. That passes this test, and fails `node.TestABackupWhoseCharterCameByAnotherRouteIsRestoredOnlyAfterAMend`:
an honest region whose homes were given the other branch could not be restored, and its own branch may survive only in the backup. A mend that names each of its branches has not been tried.

## Known issue

If the charter has ever forked and been mended, a quorum of former trustees who can also replace a backup can make a restored region believe that other officers served before the mend. Restore only from a backup whose keeping you trust.
