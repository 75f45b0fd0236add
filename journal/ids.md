# Remembering every id

A payer picks any 128 bits, and the first answer is replayed for ever. So each payment looks for a random key among all
that came before, nearly always in vain, and then adds one. The largest region adds some 550 million a year.

## The first design, and how it aged

Each id was a row in Pebble. Pebble's own Bloom filters were the wrong guess: a miss was expected to cost 5 to 8 µs, and a
payment took 24 to 36 (`ec14b9f`). One filter of 64 MiB in front brought that to 6 to 10 (`ce544f3`), and writing new ids in
sorted turns to 4 to 6 (`17dab63`). Nothing beyond 20 million was measured, and the rest was left to a calculation.

Then two regions were filled to 130 million. Throughput fell to a third, as the filter filled. It was not saved, so every start
rebuilt it from all ids, in 56 to 133 s, and after a blackout most payments failed for a minute. At 500 million it would have
passed 95% of new ids.

## Two designs

**A packed index** (`internal/store/idindex`) keeps every id on disk, in 16 bytes, and finds any with one read. Our own clients make
ids that rise, which need no read.

**Ids dated by volume** (`f3e99c4`, removed by `5f5d33c`) carry the number of a volume, and can be applied only while that is among
the newest 64. Those ids fit in memory, and older ones are forgotten. It was built as far as its table, its log and its start.

Each was given 100 million ids, without the ledger, on two cores of a 2.8 GHz Xeon virtual machine. One run each:

    git checkout 1ab46b4
    taskset -c 0,1 go test ./internal/store/idwindow -run - -bench . -benchtime 1x -v

| | Dated by volume | Packed, rising ids | Packed, random ids |
|---|---|---|---|
| Time of an id, µs | 0.34 | 0.52 | 1.8 |
| Its processor time, with merges | 0.33 | 0.89 | 3.0 |
| With a cold cache, 256 at a time | 0.31 | 0.52 | 7.6 |
| With a cold cache, one at a time | | | 62 |
| Memory, MiB | 1,028 | 132 | 132 |
| A cold start, s | 9.1 | 0.7 | 0.7 |
| Disk, MiB | 825, for ever | 1,718, and growing | the same |
| A retry of the oldest id | Out of date; it cannot say whether it was paid | Found | Found |

**The packed index won.** Dating by volume saves half a microsecond of the ten or so that a payment costs a node, and bounds the disk.
But it takes eight times the memory, and its start, which could have been tuned, must read 825 MiB: eight seconds of a slow disk.
An id that names no volume must still work for ever, so it would have been needed *beside* the packed index, not instead. And a phone would
have to learn a volume's number before it could sign.

## How the index came to be as it is

The package's comment says how it works. These are the reasons.

**One read, and no filter for most ids.** A filter of everything is 1.5 GB at a billion. So only the newest 64 million ids, at most, are under
filters, and the rest lie in one sorted run, the base. The price is that the base is rewritten once for each 64 million that come. The
alternatives were worked out and not built: one level, behind four million ids in memory, rewrites 4 KB a payment at a billion, and runs that are
never merged cost a read each.

**64 shards that take turns,** so that the largest merge is a 64th of the ids, needs that much spare disk, and is all that a crash can waste.

**Merges are adopted on a schedule,** as TigerBeetle's are. It would have been easier to adopt each when it ends. But then replicas would hold
different files. As it is, the files are part of the state: digests and seals cover them, and any peer can supply or mend any part of one.

**96 bits of a salted hash stand for the id.** The first design confirmed each match against the order on the tape, which apply may no
longer read. The whole id would have taken 21 bytes. Without a salt, 2^48 hashes would buy two ids with one key, and far fewer would crowd
one block. With it, only accidents are left: one chance in six billion over ten years. Even then nothing is paid twice or refused: the node
finds no receipt where the index points, and answers "unknown". A thief who has a disk has the salt, and can do that to his own ids. He can
also crowd a block, which is why a look-up gallops.

**Apply knows only that an old id is used.** The node that must answer reads the receipt afterwards. The treasury is the exception, since
whether an officer may use an id depends on who has used it. The ledger keeps a summary of each of its orders in a table.

**Parity.** With random ids, every block of the base is read within minutes. So rot there would nearly always be met by apply, not by the
scrub, and would have cost the node its store. One sector in 256 is now the XOR of the others. Apply works the lost one out, and goes on.

**Rising ids are UUIDs of version 7,** which any language can make. Each account keeps the latest second among its ids, in four bytes.
Keeping simply its *highest* id was the first thought, but one random id would then spoil the account for good. Ignoring dates that lie in the
future was the second, and would pay twice: the id is left out of the maximum today, and passes for new once its day comes. So whether
an id is dated depends on its bits alone. A clock that is years ahead only costs its account a read for each payment. The payee sees the
id, so ours are dated to the second: a counter would tell him how often the payer pays, and milliseconds would tell devices apart.

**Look-ups come before the lock.** Each is tried against the page cache without waiting, which also starts the read, and only then waited for.
That makes a cold id eight times cheaper in a batch than alone. At first blocks were 4 KiB, and each was announced to the kernel before it was read.
A warm look-up then took 3.1 µs, and 3.7 of processor. Blocks of 1 KiB, one system call and a second core made that 1.8 and 3.0 (`0edc5df`, `1ab46b4`).

## What a start reads

The index's journal of the newest 1.5 million ids (24 MB) and its filters (48 MB); the accounts; and the open volume. None grows with history.

The ledger's tables had a Bloom filter too, also rebuilt from every row. It spared reading a row before writing it, for the digest's sake.
But the rows that come in numbers are the next of some stream, and the ledger knows that they are new. Now it says so (`4f94867`). In
`BenchmarkCrossing`, twice each, an export went from 4.1 µs to 3.4–3.5, and a settlement from 13.9–14.2 to 14.6–15.1.

## Against age

`cmd/age`, which is in c5d6ef8 and has since been removed, put payments with random ids through one node's ledger and store. This run shared a busy machine, and its files
lay in memory, so it says nothing of disks. Each column is the 25 million before it.

| Millions held | 25 | 50 | 75 | 100 | 125 | 150 |
|---|---|---|---|---|---|---|
| Processor, µs a payment | 5.3 | 7.8 | 8.7 | 11.4 | 9.4 | 10.5 |
| Bytes written a payment | 279 | 316 | 331 | 317 | 323 | 329 |
| Peak memory, MiB | 682 | 793 | 882 | 1,094 | 1,215 | 1,205 |
| Restart, s | 2.8 | 1.7 | 1.5 | 1.5 | 1.6 | 3.7 |
| Ids on disk, MiB | 447 | 875 | 1,282 | 1,686 | 2,085 | 2,530 |
| Other hot state, MiB | 119 | 129 | 224 | 191 | 221 | 213 |

The cost rises until 64 million, by when every shard has a base to read. After that the machine's load moves it more than age does. At the end
the oldest 100,000 were retried and got their first receipts, and 100,000 more, from all ages, were known for retries.

**Memory was not flat,** though Go's heap was. The first guess was the run's own reopening of the store, and each stage got a process of its own.
That was only part of it. Once the rows outgrow Pebble's cache, its blocks are freed and allocated on different threads, and glibc keeps an arena
for each. The last stage was run again on a copy, with one arena: 694 MiB in place of 1,205, at the same cost. The store now asks for that.

Later it ran to [700 million](scale-runs.md#seven-hundred-million-through-one-store) on a real disk, and five machines were filled to [100 million](scale-runs.md#a-hundred-million-payments),
which missed several aims.

Five nodes have not been filled that far on one machine. In place of that, `aged --payments 5000000 --for 24s` was run once on nodes built
with `baseLevel: 1`, so that from two million on every id costs a read, as from 64 million on in real ones. The fill went from 164,000 a
second to 148,000, a `fill_ratio` of 0.90. After the blackout p99 was under 300 ms within 3.5 s. The disk was fast, and the base was small.

## What still grows

- **The disk,** by 17.2 bytes an id: 9.5 GB a year in the largest region. A new node must fetch that before it votes.
- **Merging,** by 17 bytes written a payment for each 64 million held: 270 at a billion, 1,500 after ten years. At 4,000 a second that is
  then 6 MB/s. But a region that old could no longer take 100,000 a second on a disk of 100 MiB/s. A nightly backup gets the shards that were
  rewritten, which are 2.4% of the ids.
- **Each till's sale,** by [29 bytes](bugs/home-and-a-purse-abroad-both-paid-a-till-at-home.md), since the correctness round.
- **Nothing else,** but random ids need one read each on every node once the base outgrows the page cache. A disk that does 4,000 reads a second
  then allows fewer than 4,000 such payments. Rising ids have no such limit.

The node that takes an order could do that read for all five, as it checks the signature for all, and attach what it found. That was not built.
It would make paying twice the fault of one node, which the others would follow and no digest would show.

## Tests

The simulation's index has two shards and steps every 12 ids, and half of its ids are dated by wrong clocks. Seven of the eight bugs planted
for the index were caught at once. **Removing a merged file too soon survived** both the simulation and the test that cuts the power before every
write, since neither let the removal reach the disk before the next flush. It now has a test of its own.
