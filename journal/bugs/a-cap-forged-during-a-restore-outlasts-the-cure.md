# A cap that a thief forges while a region is being restored outlasts the cure

- Kind: security
- State: open
- Test: `audit.TestACapThatWasForgedDuringARestoreEndsWithTheCure`

## How it showed

A tester found it on real nodes, while tracing [a like bug](a-restart-let-a-forged-statement-set-caps.md). Skerry was restored, and a thief of three of its keys sent it a statement in its own name
that capped Holm at 0.01. The trustees restarted and reopened Skerry, and only then cured the theft. A payment of 5.00 from Holm still waited, with the alarm `cap_near`.
That breaks the promise that nothing which stolen keys left hinders the new ones. No money is lost.

## What caused it

From a restore's amendment until its next statement, a region [takes back the caps](a-restore-forgets-newer-caps.md) of a statement of its own that it has forgotten.
Only its nodes' keys vouch for those caps, so a thief's statement is just like a true one. The cure leaves caps as they are.

## What was tried

The cure was made to drop each cap that had been taken back under the keys that it makes void, unless the trustees had set it since. This test then passed.
But a true cap comes back under those same keys, and was dropped too: in `audit.TestATrueCapThatCameBackOutlastsACure`, Holm took 100 under a cap of 50.
That would trade a delay, which raises an alarm, for money that a captured peer could push in unseen. So it was not kept.

If the restore's own amendment is the cure, the statement is not believed, and payments settle. That helps only trustees who already know of the theft.

One fix is left to try. A statement could carry the trustees' signed order for each cap, and a restored region believe only those. That changes the format of statements, and
lengthens each by an order for every capped peer. A thief could then make up no cap, though he could still bring back a true one that the lost history had loosened.

## Known issue

If a region's keys are in a thief's hands while it is being restored from a backup, he can give it caps that the trustees never set, and curing the theft afterwards does not remove them.
Payments into that region then wait, and the alarm `cap_near` is raised. None is lost: they are credited once the trustees set or lift those caps.
