# In a region that had once been restored, every later restart let a forged statement set its caps

- Kind: security
- State: fixed
- Test: `audit.TestARestartLongAfterARestoreTakesNoCapFromAForgedStatement`, `released.TestBooksFromBeforeLevel3GoOnAsTheyDidUnderTheRelease`

## How it showed

The adversary found it, in the story `nodes+fire/15698065920747825074`, and a tester traced it and showed it on real nodes. A region had been restored, and had made many statements since.
The trustees restarted it with no fence. A thief of three of its keys then sent it a statement in its own name, and it took a cap of 13 from that. After the cure an honest payment still waited under the cap.

The failure was first put down to the test, whose trustees were made to lift such caps. That was wrong, and has been undone.

## What caused it

A restored region [takes back the caps](a-restore-forgets-newer-caps.md) of a statement that it has forgotten. It took for forgotten any statement
that it had not made, of a generation before its present one. So each restart made it believe again, until its next statement.

## How it was fixed

Only a statement from before the generation that the last restore began can have been forgotten by that restore. If several amendments name its fence, the first counts.
[What was left](a-cap-forged-during-a-restore-outlasts-the-cure.md).

## What it cost

No speed, and no format. The restart that ends a fork no longer brings back a cap of the other history's in a region that was once restored. It never did in any other, and the runbook has the trustees set every cap again.

The rule of level 1 and its own tests are in 82d4b407, which is bundled. Today only the books that it left are tested. See [one rule set](../one-rule-set.md).
