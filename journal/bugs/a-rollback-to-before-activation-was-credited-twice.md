# A rollback to before the activation was credited twice

- Kind: lost data
- State: fixed
- Test: `cli.TestDataOfLevel2ComesOverTheFloor`

## How it showed

A model acting as a tester found it, in three runs of three. All five disks were copied with their marks just before `upgrade activate`, long after the follower's first copy.
Ann paid 100.00 to Holm, the region was put back while the follower was away, and she paid it again to Voe. Both were credited, and `status` said healthy.

## What caused it

Only a ledger of level 3 recorded that the region [waits for its follower](../waiting-for-the-follower.md).

## How it was fixed

The grant in the homes lists the lineages that have been copied, at any level. A node waits if either that or the ledger says so. The tester's script passes unchanged.
A snapshot from before this program first heard the follower has neither record, and is part of [the limit](a-rollback-with-no-outage-is-credited-across-a-gap.md).

## What it cost

Exports and the receipts of revocations wait for the follower from the install, and not from the activation.

Since [the floor](../floor.md), such a ledger is run by the bundled 0.3, which has this fix and its test.
