# A cold start in old age

After a power cut, a region of 100 million payments took [39 s](scale.md#a-cold-start-waits-for-small-reads) to pay again on disks of 100 MiB/s and 4,000 operations a second. The aim is 10.

## How it was measured

No capped disk was to be had, and five stores of that age take 80 GB. So reads were counted, and **the time on such disks has not been measured again.**

Five nodes took ten million payments among 300,000 accounts, on a build that put nine more keys in the id index for each. That gives the index of 100 million, 1.8 GB, with a full log. The ordinary builds then ran on those
files under `drill offer`, 4,000 a second with random ids. All five were killed and lost their page caches. Bytes are the kernel's `read_bytes` for each process, and `fincore` says whose they were.

| A node reads, MiB | Before | Now | Bound |
|---|---|---|---|
| The log | 281 | 9, and what is not applied yet | Was 2 GiB while a follower lagged |
| Rows: accounts, sheets, the ids' journal | 85 | 85 | Grows with accounts |
| The open volume | 27 to 68 | the same | 128 |
| Filters of the newest ids | 51 | 51 | About 96 |
| Summaries of the oldest ids | | 96 | 128 |
| Until it listens | About 480 | 313, with a volume of 68 | |
| Then, until the fourteenth second, nearly all 4 KiB at a time | 130 to 400, and 20 more each second | 13 to 28, and 0.8 more each second | |

The last row was the 39 s. It had two causes, and the journal had guessed only one. The replay looks up every id since the last flush, which is up to half a minute of payments. But so does each *new* payment, and 4,000 of those a
second are all that the disk can do. The region could not catch up until the page cache had filled, a page at a time. Sparing only the replay, as had been suggested, would have left that.

## What was built

**Summaries.** Each replica keeps a Bloom filter of each shard's base, in 128 MiB for all of them, however many ids there are. By itself that took the small reads from 130 to 400 MiB down to 35 to 50, for 96 MiB more that is read in one run.
The id files are part of the state, and are compared between replicas, so the filters could not go into them without a new level. They lie beside them, with a checksum, and are made again when missing: after an upgrade or a copy from a peer, in about half a minute.

| Ids in all | Bits for each in a base | New random ids that still read a base, by arithmetic |
|---|---|---|
| Up to 120 million | 12 | 1% |
| 350 million | 3.4 | 21% |
| 1.1 billion | 1 | 63% |
| More | No summary | All |

A filter that grew would have been 7.5 GB in the largest region's tenth year. So in that year a random id costs a read, as before. The ids of the shipped wallet and client are dated, and cost none at any age. The drills' are random, which is the worst case.

**A flush after 2,048 reads of id files,** and at most every two seconds for that reason. It bounds the replay at any age: to those reads, or to two or three seconds of payments.

**Outlines of the log's segments.** The log keeps 256 MiB for nodes that fall behind, and a start read all of it to learn where the entries lie. A full segment now gets a small file that says so, 0.35 MiB for all of them. By itself that took 272 MiB from a start.
Rot in an applied entry is now found when another node needs it, and no longer at the next start. The node then stops, as it did for rot that came while it ran, and its next start reads that segment.

## Not built

| Option | Why not |
|---|---|
| Note each look-up's verdict in the log, for the replay | It does nothing for new payments |
| Read 25 KiB for each miss, to use the disk's bytes as well as its operations | The bases take 13 s to read at best, and it does nothing once they outgrow memory |
| Keep less log | A node that has been away would sooner need a copy of all ids |
| Index old segments after the start | Until then a leader would send a whole copy to a node that lacks a few entries |
| Read the filters while the volume is played | At most 0.9 s of the 1.8 s of processor that opening takes |

## What else an old region pays

The same region was set against a new one with as many accounts. Five nodes and their load shared four cores of a busy machine, and each figure is one run, so differences of a tenth mean little.
It had the ids of 100 million payments, but the history of only ten, and all of that fitted in the page cache. `flood --phones --payments 100000000` itself was not run.

| | New | Old |
|---|---|---|
| `drill offer --phones --rate 600`: processor for a payment, over five nodes | 3.17 ms | 3.55 ms |
| Its worst window | 46 ms | 46 ms |
| `drill unload --phones --scale 0.2`, alone: drain, and processor | 9.0 s, 33 s | 10.6 s, 39 s |
| Live heap | 113 MiB | 314 MiB |

Nothing stood out. In the flood, a quarter of the difference was hashing more rows for a seal, and most of the rest was in deciding and posting. Among phones it was reading pending exports, which only the old region had. Nothing was changed for those.

| Other work on that region | |
|---|---|
| 20,000 cancels in random order among 39 peers, in batches of 256 | 6,300 a second, at 99 µs on each node. A bystander's payment waited 39 ms at most |
| The same, singly, 512 at a time | 6,600 a second. The bystander waited 181 ms at most, against 122 beside as many payments |
| `balance`, `history`, `pending`, `status`, `audit` | Under 0.3 s each |
| `backup make`, 3.9 GiB; and again at once | 24 s; 1 s |
| `backup verify`: 10.7 million orders and 39 million postings | 119 s, with 294 s of processor and 1.6 GiB. It still begins from the first volume each time |
| `statement` of 1.5 million lines, from a cold cache | **57 and 62 s; now 19 and 22** |

A statement was the worst. It walks a chain backwards, which the kernel never reads ahead for, so a busy shop's cost a read for nearly every page of history. A walk that proves long and dense now asks for 64 pages at a time.
That reads a sixth more bytes. A quiet account's lines lie far apart, and still cost a read each. Cancels were left as they are: a third of their time is the stream's old root, which makes a refund safe.
