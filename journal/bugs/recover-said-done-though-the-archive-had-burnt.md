# `recover` said that it was done, though the archive had burnt too

- Kind: lost data
- State: fixed
- Test: `archive_burnt.txtar`, `survey.TestAVolumeCountsOnlyCopiesThatWereReadBackAndAreInReach`, `archive.TestARestoredNodeReadsItsOneCopyBackBeforeThatCounts`

## How it showed

A tester, which was a model, lost the nodes and the drives, and recovered from a nightly backup onto homes that had their notes. `recover` sent no history, exited 0, and advised beginning a new backup. The old one was the only copy.

## What caused it

`recover` counted a volume as held unless a node lacked it. So did one drive that had survived with rotten files.

## How it was fixed

`recover`, `backup refill` and `status` share [one count](../archive-count.md). `recover` names the volumes that are out of reach and exits 6, and sends them once new drives are prepared. It waits while the nodes read a surviving drive back.

## What it cost

With homes that have no notes, `recover` ends only after the nodes have read the archive. Members pay meanwhile.
