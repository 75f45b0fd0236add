# Review: a treasury's consent, known keys, and the audit of stops

An independent review attacked the fixes of [the review of stops and fences](stops-and-fences.md), as an honest member and an honest treasurer. Its tests ran on ledgers in memory, and it changed no product code.

## Found

- [A second restore, from a newer backup, revokes a key that the first had forgotten](../bugs/a-second-restore-revokes-a-key-that-the-first-forgot.md). Open. It errs on the safe side.
- A purse must drop a key history from before the last restore, or it bars a key that was only forgotten. It does, and a new test fails without that.
- The test that a revocation outlasts two restores delivered nothing backwards after the first, since home had restated nothing yet. It does now, and passes.

## What held

- **Known keys.** In 600 random stories a member added, revoked and added again her keys, through cures, restores of either region from any backup, and cargo in any order.
  But for the bug above, every key that she never revoked could spend her purse, and the deep audit passed both regions. These stories are not in the suite.
- **Incomplete lists.** With 0, 16, 17 and 60 revoked keys, frozen or not, and after restores or rollbacks, only 17 and more call for a recovery. The purse then works, and no stop is planned twice.
  Such a member must be recovered after every restore, even one that forgot nothing of hers.
- **A treasury's consent.** It asks whether it agrees before the terms arrive or after.

By reading alone: an order's stops may come before its corrections, since the correction of a load tells the purse the keys and the freeze as they then are. The adversary forgives only
a debt that the books show. And no caller of `Node.Elapsed` holds a lock that the runner needs: a view of the store holds none, and the runner applies entries outside its own.

## Changed tests

| Test | Verdict |
|---|---|
| `TestATreasuryTopsUpAnotherTreasury` | Its assertions are the same, but the consent now causes the request, and not the terms. A second test has the terms cause it. |
| The test of every field | Stricter for a stop's peer. It rightly excuses `MustRecover` for an account with one key, and another test guards that field. |

## Not covered

A key that is added again only to read, in an account whose row of keys is full.
