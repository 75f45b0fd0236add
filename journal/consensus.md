# Consensus: what we put around raft

> **Since this was written:** the median of the clocks proved too easy to move, and [the region's time](time.md) has replaced it.

## The problem

A payment must cross five disks in a few milliseconds while 25 MB/s of imports share the same log, on nodes
of two cores. The same code must run under a simulation that replays a seed exactly.

The library is `go.etcd.io/raft/v3`, unchanged. No other was tried: it has no I/O or goroutines of its own,
which is what the simulation needs. Old disks, the log's files and failover have their own pages:
[disk-recovery](disk-recovery.md), [raft-log](raft-log.md), [failover](failover.md).

## Choices

Except where a figure is given these were reasoned, and the alternative was not built.

| Choice | Instead of | Why |
|---|---|---|
| Whichever goroutine has an input steps the core, under a lock | One loop fed by channels | A proposal takes half a dozen steps, and each would cost a wake-up |
| The leader starts a round when the last has committed, with all that has queued | An entry for each proposal, or a timer | An entry costs the leader 16 messages. A lone proposal still goes at once. After a busy round the leader now [rests](peak.md#less-for-each-round) |
| The commit index is not written by itself | A sync for each commit | Raft learns it again. This was wrong twice: see below |
| Bulk is admitted by a window of proposals that a majority has yet to apply | A share of bytes | A lone certificate costs hundreds of times more to apply, for its size, than a slice. Every node answers its own clients, so [the leader's progress alone is not enough](pacing.md) |
| Index, term and membership travel inside the store, as an opaque bookmark | Keeping them with the log | No crash, snapshot or backup can part them from the state |
| A snapshot is restored whenever it is newer, and raft is told afterwards | Pausing raft for it | It is committed state, so it is always safe; a crash in between is mended at boot from the bookmark |
| Our own encoding of raft's messages | Protobuf | One allocation a message, and entries are not copied |
| Only the leader's raft is ticked; the election timer is ours | Seeding `crypto/rand` | That is global to the process. Ours can also be hurried by a broken connection |
| A replacement learns, then swaps in by one joint change | Add, then remove | The region never votes as six or four |
| An entry's time is the median of the voters' clocks | The leader's clock | Two wrong clocks do not move it |

## Figures

`go test ./internal/consensus -run - -bench Region -benchtime 1x`, with `GOMAXPROCS=8`: five nodes in one
process, real TLS and fsync on one shared disk, a machine that does nothing. AMD EPYC, 32 cores, **busy with
other work** (load 34 to 39). Three runs of ten seconds:

| Load | p50, ms | p99, ms |
|---|---|---|
| 4,000 proposals/s of 170 B | 1.8, 1.8, 1.3 | 7.7, 12.4, 4.4 |
| The same, beside 25 MB/s of 45 KB bulk proposals | 2.8, 2.9, 1.6 | 9.9, 13.4, 6.2 |
| 100,000 proposals/s of 170 B, each submitted alone (one run, at load 75 to 87) | 2.9 | 49 |

In the two slower runs bulk proposals queued (p99 355 and 401 ms, against 13 in the third). A window of two
moves two proposals for each commit, apply and report, so it is the window that bounds a flood, not the log.

An idle node, the whole process, used 1.0 to 1.4% of a core (`islandline demo`, 20 s, machine busy).

## What we got wrong

- **Not syncing the commit index.** A region of one answered a read from its stale index after a restart. And
  nodes went back to a membership that they had left, in which too few were running. Reads there now wait for
  a commit in the term, and a change of membership is synced.
- **Repeating proposals on a timer, trusting the ledger to ignore repeats.** The answers stayed right, but a
  slow log filled with repeats and got slower. The simulation found the collapse. The leader now drops what it
  already holds, and takes nothing new while it is a second behind.
- **One entry a round.** With tiny entries and a slow network a backlog took minutes to clear. A round may now
  fill the window that flow control allows.

## Known limits

- A leader reads old entries for a returning node, up to 4 MiB at a time, while holding the core's lock.
- A proposal may be applied twice around a change of leader. The machine must not mind.
