# The deep audit called an owner's order forged, because of a load that her purse had ignored

- Kind: wrong answer
- State: fixed
- Test: `audit.TestTheAuditDoesNotBlameAnOwnerForAForgedLoadThatHerPurseIgnored`

## How it showed

In a story of the adversary's, a thief forged a load with his own key and an old rank. The purse rightly kept its keys. After the cure the audit said that its owner's next order was not hers to give.

## What caused it

The audit cannot tell whether the last control slice of a closed generation was cut short by a halt, so it passes over the changes in it. It then took the load for home's latest word.

## How it was fixed

A load that such a change may have outranked is heard only if the purse's keys are among the load's.

## What it cost

Nothing.
