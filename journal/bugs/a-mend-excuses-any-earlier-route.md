# After a mend, a backup could bring any earlier past of the charter

- Kind: security
- State: fixed
- Test: `charter.TestAMendExcusesOnlyTheRoutesThatItsSignersKnew`, `node.TestABackupWhoseCharterCameByAnotherRouteIsRestoredOnlyAfterAMend`, `cli.branches.txtar`

## How it showed

In an independent review. Once a fork had been mended, former trustees could make up another route to the charter that the mend amends, and a restore took a backup that held it.
The keys in office were the true ones, but the deep audit then judged old orders by the made-up past.

## What caused it

A mend named the hash at which the branches met, and not the branches.

## How it was fixed

A mend now names the amendments by which its branches differ. A restore takes only amendments that the home has, that follow its last, or that a mend among those names.
To refuse every route but the home's would have been simpler, but an honest region's own branch may survive only in its backup.

## What it cost

An amendment has a new, optional field, `rivals`, with room for about 400 amendments on each of two branches. `amend --mend` needs `--branch`.
If that was left out, a backup from one branch is restored in a home on another only after a second mend, for which the refusal lists the hashes.
