# The raft log: Pebble, or files of its own

## The problem

Every payment waits for a sync of the log on three nodes. During a flood 25 MB/s of slices pass through the same
log, and are never read again. Whatever the log does besides appending shows in payments' p99.

## The options

1. **Append-only segments** (`internal/consensus/raftlog`): 4 MiB files, filled ahead and reused; one `pwrite` and
   one `fdatasync` a write; checksums on every record and entry. This was built first, as the expected winner.
2. **A Pebble of its own**: a key for each entry, a synced batch a write, range deletes, 16 MiB memtables, no
   compression, and the same index and cache in memory. It is in commit `a6fc2bd`, behind `-tags pebblelog`, and
   was removed in `ed1bf05`. It was not tuned further; value separation was not tried.

## Figures

`go test ./internal/consensus -run - -bench 'Region/(steady|flood)' -benchtime 1x` with `GOMAXPROCS=8`, the two
alternating, ten seconds each. Five nodes share one process and one ext4 disk on a 32-core AMD EPYC that was **busy
with other work** (load 28 to 39). Latencies in ms, of 4,000 small proposals a second:

| | Segments | Pebble |
|---|---|---|
| Alone, p50 | 1.8, 1.8, 1.3 | 2.5, 2.2, 1.6 |
| Alone, p99 | 7.7, 12.4, 4.4 | 11.0, 10.1, 8.5 |
| Beside 25 MB/s of bulk, p50 | 2.8, 2.9, 1.6 | 4.1, 2.8, 1.9 |
| Beside 25 MB/s of bulk, p99 | **9.9, 13.4, 6.2** | 30.4, 23.7, 13.8 |
| Beside 25 MB/s of bulk, p99.9 | 21.6, 19.6, 29.2 | 104.9, 36.0, 18.4 |
| The bulk proposals' own p99 | 355, 401, 13 | 2,281, 632, 149 |

Alone, the difference is within the noise of that machine. Beside bulk, segments had about half the p99 or less in
every pair. The likely cause is that Pebble writes each slice at least twice, but we did not profile it, nor compare
the two under the full flood drill.

Segments were kept. They cost some 800 lines and a crash test of their own.

## Details that matter

- **Reused files are full of old records, and a memo could imitate one.** A forged record found in the leftovers
  would make every node think its log corrupt at once. Records start with a salt that is new at each use of a file.
- **Rolling over never waits.** If the next segment is not ready, the current one grows.
- **Each boot starts a new segment**, so nothing is written after a torn record.
- **Every record repeats the log's small state**, so there is no second file to keep in step.
- **Rot in entries that the store has already applied costs nothing.** The log starts after the damage, and the
  node is lost only if it needed what is gone.
- 256 MiB is kept to spare a returning node a snapshot, and up to 2 GiB for a follower that is catching up.
