# The store on Pebble

> **Since this was written:** a [daily scrub](failing-disks.md#a-cure-for-rot-that-spread-it) reads the cold pages too, and the tape has
> moved out of Pebble, into [volumes](volumes.md).

The store must keep up with a flood on two cores without ever holding a payment for long, and must not give a wrong
answer whatever the disk does. The layouts of [history](history-layout.md) and of [ids](ids.md) have their own entries.

All figures in the three entries come from

    taskset -c 0,1 go test ./internal/store -run - -bench 'Flood|Aged' -benchtime 1x -v

on two cores of a 32-core AMD EPYC virtual machine that was doing other work. The same binary varied by a third from run
to run, so trust the bytes and the large ratios. The benchmarks run the real ledger on 300,000 accounts with Zipf payees.
Core-seconds are the whole process's, with the ledger, flushes and compactions, and without making or verifying entries.

| | |
|---|---|
| 30 million imports, three runs | 8.5, 11.1 and 11.8 core-s, of which a profile gives the ledger about 4; 31 B kept and 35 B written each |
| Applying a slice of 4,096 | p50 0.7–1.1 ms, p99 1.6–2.8 ms, worst 6.5–9.4 ms; 350 MiB at the peak |
| 20 million payments | 5.1 µs each; 176 B kept, with the signature, an expiry and no memo |
| Applying 256 of them | p99 about 2 ms, worst 42 ms |
| Restart with 20 million | 2.5 s |
| Snapshot of them | 6.8 s to write; 10.2 s to write and install on the same two cores (24.7 s at worst, on a busy machine) |

## Decisions

**No write-ahead log.** The raft log already is one. The store starts a flush every 32 MiB of commits and reports as
durable only the index of a finished one.

**The store does its own waiting.** Pebble's write stall would hold the ledger's lock, and never ends if the disk has
failed, because Pebble retries a flush for ever. Its limits are set out of reach. `Apply` waits outside the lock when more
than four flushes are running, and wakes if the store stops. In a blocking profile of 4 million payments `Apply` waited
4 ms in all. So the worst commits above are probably the Go scheduler and collector on two cores; that was not pinned down.

**A view is an iterator, not one of Pebble's snapshots.** It takes no lock of Pebble's, and survives the excise that
installs a snapshot.

**Snapshots are rows, not files.** Copying Pebble's files would be cheaper, and was not built: the bytes would depend on
when compactions ran, which a simulation cannot replay, and would carry the sender's damage unread. The receiver writes
tables, checks them against the digest, and swaps them in with one manifest edit.

**The digest is a sum of one hash a row.** A hash chained over the writes would differ between replicas, because the
ledger saves its counters once a commit. A sum also lets a backup be verified from its contents. Its price is reading the
old value of each table row that is written. That was 8% of a node's time in the first full flood drill, until the
table keys got a Bloom filter. [That has since gone](ids.md#what-a-start-reads): the ledger now says which rows are new.

## Following the flood

| Step | Core-s | Written an import |
|---|---|---|
| First run, the generator's garbage included | 22.6 | 61 B |
| Cargo made beforehand; writes gathered into 128 KiB, as Pebble made a system call for each 4 KiB (5 s in the profile) | 13.2 | 61 B |
| Value separation for pages and slices | 12.0 | not counted by the benchmark |
| Instead, small target files in the upper levels | 10.9 | 36 B |

The wrong guess was that files which overlap nothing are never rewritten, so that keeping each space of keys in its own
files would do. Pebble widens a compaction from level 0 over idle neighbours, up to 25 times the target file size, and so
rewrote nearly every page once. With 2 MiB targets the pages are too much to take along, and are later moved unread.
Value separation was no faster on payments either, and is the newer part of Pebble, so it was left out. Both were settings
tried by hand, and have no commit.

Reading every payee's balance ahead of a slice, to overlap the cache misses, gave 9.7–11.5 core-s against 8.5–11.8
without: nothing. Compression was not tried, as the rows are signatures, hashes and varints.

With two payments a commit, the head shared a file with the ledger's counters and dragged the accounts through a
compaction every few flushes. In files of its own, a young store writes 309 B a payment instead of 493.

## Faults

The tests cut the power before every write of a life that includes flushes, compactions and an install; fail the disk at
every fifth call, once or for good; and remove, shorten or flip a bit of each file. Two bugs are in [bugs.md](bugs.md).
Of nine faults planted by hand, two got through, and each now has a test: playing too little of the tape for the sheets,
which the longer stretch played for the ids hid, and deleting tables after a failed manifest write.

Limits:

- A manifest cut short can look like an older, sound store. That is the old-disk case, which consensus handles.
- Damage in cold pages is found only when they are read. A backup reads and checks them all; nothing else does unasked.
- Installing a snapshot needs room for the old state and the new.
