# A thief can bring back a cap while a region is being restored, and it outlasts the cure

- Kind: security
- State: fixed
- Test: `audit.TestACapThatAThiefRevivedEndsWithTheCure`, `audit.TestTrusteesWhoWereDismissedSinceTheBackupSetNoCap`, `audit.TestTrusteesWhoWereDismissedBehindAnEarlierFenceSetNoCap`

## How it showed

Tests show what is left of [two](a-cap-forged-during-a-restore-outlasts-the-cure.md) [fixes](dismissed-trustees-set-a-cap-during-a-restore.md). After Holm's backup the trustees cap Skerry at 1, and then lift the cap.
Holm is restored, and a thief of its nodes' keys sends it a statement with the first order. After the cure a payment of 5 still waits.
He can also use a new order, if he has the keys of a quorum of trustees who were dismissed after the backup.
A tester showed on real nodes that, if the backup was made behind a fence, so can those who were dismissed behind it.

## What caused it

The restored region has lost the history that would tell. It sees just what it would see if that order had been its last true one.
Books behind a fence may still lack true caps of the trustees who were in office when it went up, so those are believed.

## What was tried

The cure was made to drop the caps that had been taken back. True ones went too, and in `audit.TestATrueCapThatCameBackOutlastsACure` Holm took 100 under a cap of 50.

Only the trustees now in office were believed. The second test then passed, but `audit.TestACapComesBackThoughItsTrusteesHaveLeftSinceTheBackup` failed: a true cap was lost.

Each trades a delay, which raises an alarm, for money that a captured peer could push in unseen. So neither was kept.

## How it was fixed

At level 2 no cap is taken from a statement. The trustees [state them all](../caps.md) when they lift the fence.

## What it cost

A true cap no longer comes back by itself. Statements carry no signed orders, so they are smaller.
