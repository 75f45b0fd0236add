# The mark on a second device

> **Since this was written:** the cache is gone. Once a quorum became three clean nodes or all five, a mark that proves nothing after a sudden
> power cut was worth too little. The second device is a small SSD, and is synced at every write: the "Before" of the figures.
> See [three intact nodes paid nothing after a blackout](bugs/three-nodes-paid-nothing-after-a-blackout.md). The cache is in c5d6ef8.

## The problem

After a blackout three intact nodes wait for a fourth, unless each can prove that its disk is [not an old copy](disk-recovery.md). The proof was a mark
on a second device, synced after every write to the log. The runbook prescribed a USB stick for it, and no drill used one. With syncs of 10 ms it took
the median payment from 3 ms to 21, and the flood three and a half times as long. All five sticks also took some eighty writes a second.

We wanted three things of a cheap stick: no disk that lacks an acknowledged vote or entry passes as current; no payment waits for the stick, and it does not
wear out; and three nodes restart after any blackout.

## They cannot all be had

Let a node acknowledge one write, W, with no write to the stick between W and the acknowledgement. Compare two histories:

1. The power goes just before W.
2. The power goes just after the acknowledgement, and the disk comes back as it was just before W. It was restored, or it lied about the sync.

Memory is gone in both. The disk holds the same bytes in both, and so does the stick. The two other nodes that come back may be the two that never saw W.
Nothing that is running can tell the histories apart, so if the disk is current in the first, it is current in the second. Hence
**a stick proves a disk current after a sudden power cut only if it is synced before every acknowledgement.** A mark that is written ahead, as a lease on so many
writes, fails in the same way: it bounds the log from above, and the doubt is from below.

What a seldom-written mark can prove is this:

| After | It can prove |
|---|---|
| An orderly stop | That the disk is current, if it is written after the last promise |
| A crash | The same, through a copy in memory that takes every write |
| A sudden power cut | Never that the disk is current. That it is old, if it went back to before the last write of the stick |
| A swap for an older copy | Never that it is current, provided that the stick is made to stop vouching *before* the first promise that it does not see |

## The options

| Option | Verdict |
|---|---|
| Sync the stick at every write, as before | Safe and available. Kept as `mark_every_write`, for a second SSD |
| Write it now and then, and believe it | Unsafe. It is the planted bug `seldom-mark-vouches` |
| Sync it beside the log, not after | Still 10 ms and the same wear. Not built |
| Commit on four nodes while four are up, so that any three can elect despite one old disk | The only way round the argument, since W is then on one of the other two. But the old disk votes with two others, where it needed three; and every commit waits for the fourth disk, so one slow node and one that is down put the stick back in the path. Not built |
| Sync it at every write only while two nodes are down | Covers the likeliest case. But on an island that lasts weeks, and three sticks would wear out together, when the region can spare none. Not built |
| **The stick behind a write-back cache in memory, and a UPS** | Chosen: `marker`, in `internal/consensus/mark.go` |

Before the first cached mark, the stick is told which boot's cache to believe, and from then on it proves nothing alone. It gets the true mark at an
orderly stop, at each start, and once the node has had no leader for two seconds. So a node that outlasts its quorum comes back clean, UPS or not.
Once a minute, beside the writes, it is given a mark that can only condemn. That makes half a million writes a year, over 2,048 pages.

We had [given up two marks](lineages.md#marks), because either could go stale while the node ran on by the other. The cache is not a second mark: it has
another name, and is believed only on the stick's word.

**What is given up.** After a sudden cut, three nodes wait for a fourth or for `vouch`, as they would with no stick. And a disk that then went back by less than a minute is
a suspect, where it was known to be old. The rules allow for one of those at a time. Two SSDs that both lose synced writes in one blackout are caught only by `mark_every_write`.

## Figures

    go run ./cmd/drill steady --for 12s --stick 10ms
    go run ./cmd/drill flood --scale 0.2 --rate 4000 --stick 10ms

Three alternating runs, five nodes of two cores, log syncs of 0.3 ms, on a 32-core machine whose other cores and disk were busy. "Before" syncs the stick at every write.

| ms | No stick | Before | After |
|---|---|---|---|
| `steady`, median | 2.5, 3.3, 3.7 | 19.6, 21.3, 21.3 | 3.0, 3.4, 3.3 |
| `steady`, p99 | 7, 11, 9 | 27, 39, 32 | 7, 10, 11 |
| `flood`, median | 5.9, 6.4, 5.7 | 21.9, 22.7, 21.7 | 6.4, 6.5, 5.9 |
| `flood`, worst window's p99 | 15, 18, 16 | 33, 38, 36 | **364**, 21, 16 |
| `flood`, drain in seconds | 6.8, 7.3, 6.9 | 25.0, 26.0, 25.3 | 7.4, 8.1, 6.8 |

The run with 364 ms had no election, and came while the machine's load average was near 170. We did not trace it. No real stick was measured.

## How we know

The simulation counts each node's writes, and fails at once if a disk that lacks one which was acted on starts clean. It used to notice only when a payment
was then lost. With its old faults even that check did not soon catch the two bugs that we planted, since its old disks were seconds old, and those are
condemned. A new fault takes a disk back only to about the stick's last write, and the fixed seeds now catch both.

A ring of marks that had been filled with junk used to mend in a few seconds, by being written round. At one write a minute that would take a day
and a half, so a damaged file is now begun afresh.
