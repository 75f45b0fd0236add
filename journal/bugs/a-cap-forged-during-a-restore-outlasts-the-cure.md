# A cap that a thief forged while a region was being restored outlasted the cure

- Kind: security
- State: fixed
- Test: `audit.TestACapThatWasForgedDuringARestoreEndsWithTheCure`, `released.TestBooksFromBeforeLevel3GoOnAsTheyDidUnderTheRelease`

## How it showed

A tester found it on real nodes, while tracing [a like bug](a-restart-let-a-forged-statement-set-caps.md). Skerry was restored, and a thief of three of its keys sent it a statement in its own name
that capped Holm at 0.01. The trustees restarted and reopened Skerry, and only then cured the theft. A payment of 5.00 from Holm still waited, with the alarm `cap_near`.
That broke the promise that nothing which stolen keys left hinders the new ones. No money was lost.

## What caused it

From a restore's amendment until its next statement, a region [takes back the caps](a-restore-forgets-newer-caps.md) of a statement of its own that it has forgotten.
Only its nodes' keys vouched for those caps, so a thief's statement was just like a true one. The cure leaves caps as they are.

## What was tried

The cure was made to drop each cap that had been taken back under the keys that it makes void, unless the trustees had set it since. This test then passed.
But a true cap comes back under those same keys, and was dropped too: in `audit.TestATrueCapThatCameBackOutlastsACure`, Holm took 100 under a cap of 50.
That would trade a delay, which raises an alarm, for money that a captured peer could push in unseen. So it was not kept.

## How it was fixed

A statement carries the trustees' signed order for each cap, and a restored region believes no cap without one. Old statements are public, so it also passes over an order
that its backup shows to have been left behind. The deep audit checks the order that the books keep for each cap.

## What it cost

Version 5 of statements, and a table within format 12 of the store. A statement is longer by about 100 bytes for each capped peer, and 96 more for each signature. It shows which trustees signed.
Only the first 128 caps have their orders, and so can come back.

Statements are paced by their size. With 40 regions and 39 caps, a tester saw one grow from 3.3 kB to 14.7 kB with two signatures on each order, and to 67 kB with sixteen. With two, a peer heard the next
statement after 62 s before the change, and had not after 202 s since (one run each). By arithmetic the rest between statements grows from about two minutes to ten, and with sixteen to its limit of fifteen.

By our reading of the code that trips no alarm, since none looks at a statement's age, and a detour begins only after half an hour. An audit and the loading of a drive each ask for a fresh statement, and do not wait for that rest.
What travels by link in a statement can come that much later: word that an export is held, acknowledgements through a relay, the limit on retired keys, and a new cap's copy in other regions.

A thief [can still bring back](a-thief-can-revive-a-cap-during-a-restore.md) a cap that the trustees signed after the backup, and later loosened. So can any honest region that has missed the later statement. The runbook has every cap set again after a restore.

The rule of level 1 and its own tests are in 82d4b407, which is bundled. Today only the books that it left are tested. See [one rule set](../one-rule-set.md).
