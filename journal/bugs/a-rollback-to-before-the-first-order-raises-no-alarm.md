# A rollback to before the first order raised no alarm

- Kind: lost data
- State: fixed
- Test: `node.TestARollbackToBeforeTheFirstOrderRaisesAnAlarm`

## How it showed

A model acting as a tester found it. A region that was put back to before its first order and its first grant took its follower for a stranger, and raised no alarm.

## What caused it

The follower's grant is sealed under a secret that the first order makes, so those nodes could not open it. The entry that shows a rollback was inside the seal.

## How it was fixed

That entry is now outside, and the node that seals the grant signs it with its TLS key. A node that cannot open the seal checks the signature against its charter, and raises `backup_contradicted` if its log lacks the entry.
The grant itself stays sealed, so the follower is refused until an operator runs `backup allow`.

[Two earlier designs](../the-follower-keeps-its-grant.md) failed on paper, because both tried to bring the grant back. The alarm needs only the entry.

## What it cost

The follower's file is about 100 bytes longer. No release has written one.
There is still no alarm if the signing node's key is newer than the rollback too, or if the rollback is to before the nodes first met, which begins another lineage.
