# A thief can bring back a cap while a region is being restored, and it outlasts the cure

- Kind: security
- State: open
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

## Known issue

If a region's keys are in a thief's hands while it is being restored, he can bring back a cap that the trustees set after the backup and later loosened. With the keys of trustees who were dismissed since the backup (or, if that was made behind a fence, since the fence went up),
he can set any cap. Curing the theft does not remove it. Payments into that region wait, and `cap_near` is raised. None is lost: they are credited once the trustees set or lift the cap.
