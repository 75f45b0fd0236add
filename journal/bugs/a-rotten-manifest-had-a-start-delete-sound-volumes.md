# A rotten manifest had a start delete sound volumes

- Kind: lost data
- State: fixed
- Test: `store.TestAManifestThatIsDamagedBeforeItsEndIsRefusedAndNothingIsDeleted`, `store.TestVolumesOutlastAManifestThatIsCutShortThoughNoPeerHasThem`

## How it showed

A model acting as a tester flipped one bit near the start of a stopped node's Pebble manifest. The next start deleted every closed volume, and logged no error. With a bit on each of five nodes, that history was gone.

## What caused it

Pebble takes a bad record for the manifest's end, and so opens as an older store. The shelf then deleted the volumes beyond those rows, as it would after a crash.

## How it was fixed

A start reads the manifest first. A sound record after a bad one cannot come of a crash, so the store is called corrupt and set aside whole. Its volumes serve the copy that follows.

That alone is not enough, since damage to the last record, or a manifest cut short, looks just like a crash. So the shelf now deletes no volume that lies beyond its rows.
It keeps each in `store/orphaned` until it has that volume again, and a fetch takes what is sound from there before it asks a peer.

A note of how far the manifest had been synced would have told every such loss from a crash. It was not built: the stores of the last release have none, and it is one more file that can rot.

## What it cost

A node with such damage now copies the ledger, where its log might have reached back far enough to rebuild it. The scrub does not read the manifest, so rot there is found only at the next start.
After a crash, the pages of the last flush can take their room twice until that volume closes. The last release ignores the new folder.
