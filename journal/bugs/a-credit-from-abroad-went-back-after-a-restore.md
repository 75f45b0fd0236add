# A credit from abroad went back to its payer after a restore

- Kind: lost data
- State: fixed
- Test: `node.TestNoExportIsCreditedWhileTheFollowerIsAwayThoughItHasAllOfTheLog`, `node.TestExportsThatACapHeldWaitForTheFollowerToo`, `losses.TestWhatWasImportedOutlastsAFire`

## How it showed

A tester, which was a model, stopped a region's follower, and paid a shop there 250.00 from another region. The shop saw the money. The region then burnt, and was restored from the follower. The payer was refunded, and the recovery had nothing to correct.

## What caused it

The region went on crediting while its follower was away, but signed no outcome. So the source still held the export as pending, and the restored books refused it as stranded. Refunds, loads and adjustments went the same way, and so did exports that a raised cap let in.

## How it was fixed

Exports are decided only while the follower keeps up. Control records do not wait. [The decision](../credits-and-the-follower.md) has the cure that lost.

## What it cost

While the follower is away, or the region has contradicted it, no payment from another region arrives. An unload says so, and leaves those parcels on the drive. A lone credit costs one more entry of the log, and one trip to the follower.
