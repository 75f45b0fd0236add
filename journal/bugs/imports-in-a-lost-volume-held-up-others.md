# Imports that waited in a lost volume held up all others

- Kind: crash or hang
- State: fixed
- Test: `node.TestImportsThatWaitInALostVolumeHoldUpNoOthers`

## How it showed

An export waited under a cap, in a closed volume that was then lost on every disk. A developer raised the cap. A later import, which waited in a sound volume, was never let in.

## What caused it

`Release` takes the oldest waiting run first, and an entry that lacks an exhibit changes nothing, not even whose turn is next. So all its other work stopped too.

## How it was fixed

From level 2 the leader proposes the step again, and names the slices that no node has. Their runs go on waiting, as if they did not fit, and no longer count as work. The ledger keeps one row for each source
that has such runs, so every node raises the alarm. When a volume comes back, or another node leads, all that waits from those sources is judged again.

Nothing is decided about an export that cannot be read. So a leader that is wrong about what is lost only delays it.

## What it cost

Each sweep that meets a lost run takes one more entry of the log. At level 1 nothing has changed. The export itself [stayed pending](exports-in-a-lost-volume-never-settle.md) until its volume is back.
