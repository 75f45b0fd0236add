# A dismissed follower came back, with a dropped backup key

- Kind: security
- State: fixed
- Test: `node.TestADismissalOutlastsItsOperatorAndOneNodesNotes`, `node.TestADismissalThatTheBackupHoldsOutlastsARestoreOntoOlderHomes`, `node.TestAGrantMadeAfterARollbackBeatsAForgottenOneOfAnyNumber`

## How it showed

A model acting as a tester found it, as a regression of f0a776eb. A dismissed follower showed its old grant and was fed again, under the keys that it named. It took a restore, or one node that had lost `backups.json` after the dismissing operator left office. A grant made under fast clocks also beat a new `backup allow`.

## What caused it

Grants were ranked by a number taken from the clock, and any serving operator's outranked a leaver's. Nothing in a backup said which was the newest.

## How it was fixed

Each grant lists those that it replaces, and the ledger names the newest. A follower's is taken back only if it is known to be later, and only after the node has asked the others. See [the decision](../the-follower-keeps-its-grant.md#ancestry-in-place-of-numbers).

## What it cost

A row in the ledger, from level 3. `backup allow` needs a majority. A dismissal is still forgotten if neither the backup nor any home has it, and below level 3 no backup has it.
