# A recovery froze an account whose thaw it had restored

- Kind: wrong answer
- State: fixed
- Test: `audit.TestAThawThatHadYetToCrossOutlastsARestore`, `losses.TestWhatWasConfirmedOutlastsAFire`

## How it showed

A tester, which was a model, froze a member, let her purse hear, and thawed her in a split. The region was restored from its follower, which had the thaw. The recovery drafted a freeze as proved, and her history said that a restore had forgotten one.

## What caused it

The restart left the thaw behind, so the purse's region listed the freeze. The comparison asked only whether she was frozen at home.

## How it was fixed

Both ends keep the rank of the last word that told of a freeze, and their confirmations give it. If home's is no lower than the purse's, its books hold that freeze, so a registrar has thawed it.

Three ways with no new format were dropped on paper. Home cannot tell the purse in its restatement, since a region confirms before the fence is lifted. Home's own books cannot tell, since the lost history may have frozen her again. And to ask the trustees about everyone who was ever thawed would make true freezes wait for them.

## What it cost

A row at each end for a purse that has been frozen, and version 10 of a confirmation, from the switch to level 5. A freeze from before the activation has no rank, and is drafted as before.
