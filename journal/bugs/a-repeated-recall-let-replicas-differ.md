# A repeated recall could make a restarted node's books differ

- Kind: wrong answer
- State: fixed
- Test: `audit.TestANodeThatRestartsAfterARepeatedRecallKeepsTheSameBooks`

## How it showed

`ledger.TestARestartChangesNothingThatFollows` failed once, on a random script. A ledger that had been reopened and one that had not ended with different rows for one purse.
Nodes that differ so would raise `replicas_differ`.

## What caused it

After a restore or a fork, the first recall for a purse drops whatever was held for a thaw, and notes the generation. If that recall was then passed over as an old one, the change stayed in memory and was not saved.

## How it was fixed

The function that makes the change saves it.

## What it cost

Nothing.
