# Old age at full size

The question, written before the run. Five ledgers of 100 million payments and a backup take 100 GB, and five capped disks, which no one machine of ours has.
How long does a blackout cost there, at 100 MiB/s and 4,000 operations? And with cold history and the scrub running, what is slower in a flood beside phones than in a new region on like machines?

## The trace

The code was 9bd19451. Two regions ran on five virtual machines each, two cores to a node, with synced marks and a follower. Four more machines made the phones. One run of each.

**The old region's run does not count.** The fill went at 130,000 to 150,000 a second, and we had the machines for a quarter of an hour. So it was stopped at 88 volumes, about 81 million payments, without the sums that a check needs.
We pushed it too hard as well: one node fell 40 s behind, and was still catching up during the flood. The tills were still loading their day when the flood began. The scrub was set to begin after 30 s.

| In the flood's first 30 s, for a node | New | Old |
|---|---|---|
| The one turn that reads may have was held for | 3.2 to 4.6 s | **25 to 30 s** |
| Reads shed | 0 | 3,600 to 9,600 |
| Reads of the disk, a second | Under 1,200 | 5,000 to 8,000 |
| Processor | 38 s | 45 to 50 s, of which 9 in reading files |
| Imports' wait for a turn, in all | 1 to 3 s | 27 to 122 s |
| Imports | 1,050,000 | **0** |
| Whole run: worst window | 644 ms | 1.3% unanswered |
| Drain | 140 s | 152 s |

Both floods outlasted their phones, so the drains are too good. The cause is the one that [had been guessed](old-regions.md): a read waited for the disk in its turn, and on two cores reads and the screening of imports share one.
But three quarters of those waits were tills' pages of a thousand lines, and only a quarter home screens. The scrub took 6% of a core. Ids took 0.6%. Once the history was in memory, the old nodes used no more processor than the new.

**The blackout** came before that, under 4,000 pooled payments a second, with the disks capped. Four nodes listened 3.6 to 4.2 s after their start, having read about 330 MiB. Everyone was answered, and the worst window was 9.1 s, of which three were dark.
So payments flowed again after about 6 s. The fifth node read its 1.7 GB of unapplied log first, which took 20 s. Nothing was changed for starts.

## What was built

**A read stands aside.** It asks the page cache for each page of history, and each block of ids. If that is not there, it gives up its turn, waits among at most sixteen others, and takes a new turn. The wait is charged to its class, at 50 µs.

| How to wait | |
|---|---|
| In the read | Go hands a blocked thread's place on only when its monitor sees the same call twice, up to 10 ms apart. Short reads in a row idle one of two cores |
| Ask ahead, and sleep, as 3ab0f487 did | A timer costs a millisecond a page. It needed 120 more lines to follow a long page's strides together |
| Abort, fetch, and begin again | Sixteen pages take 136 steps, and a feed's opening has effects |
| **Tell Go that the call will block** | Chosen. It takes two private functions of the runtime, which its source promises to keep |

**Screenfuls.** Each node copies every account's last sixteen lines in closed volumes to one cell of a file of its own. A cell names the volume's label, so it is true for ever or ignored, and needs no log and no level.

| When to fill them | |
|---|---|
| As screens are read, which [had been suggested](imports-by-column.md#not-built) | A node sees one screen in twenty of a member's payments, so every cell would be out of date |
| With each line | Two more writes for a payment, and one for an import |
| **After a volume closes, in a lull** | Chosen. A pass walks each account's new lines with the code that reads them |

A pass first ran at a tenth of a core, and a hundredth while the node was pressed. With two nodes down that still took 6% of the survivors' processors, so it now takes a twentieth, and stands still.
Even that was 3% of a phone's payment in a region of two volumes, which gains nothing, so none is made below 1 GiB of history. An older region does pay that while a pass lasts.

**Sales are sought before the lock.** The drills' payments had random ids until now, so no old region had a row for each sale. Pebble's `Get` uses no filter at its lowest level, so each sale read a block of that table while it held the ledger.
A batch's rows are now sought beforehand, in order, with one cursor and every filter.

## Each change by itself

`go test ./internal/store -run - -bench Aged -benchtime 1x -payments 6000000 -sales 100`, once each, on four threads of a busy Xeon.

| A home screen, with every file cold | From the volumes | From screenfuls |
|---|---|---|
| Waits for the disk | 14.6 | 3.0, of which two are in the open volume. A start has read that |
| Processor | 417 µs | 110 and 130 µs |
| Time | 1.2 and 1.8 ms | 0.4 and 0.5 ms |

The first pass over 300,000 accounts took 30 and 36 s of processor from a cold disk, and one with nothing to do 0.7 s. The file is 410 MB.

| Each 1.5 million sales in turn | Before | Sought before the lock |
|---|---|---|
| Processor, µs each | 30, 35, 39, 46 | 17, 23, 31, 26 |
| The lock is held for a batch of 256, median in ms | 5.9, 6.1, 7.0, 7.2 | 1.7, 1.6, 1.8, 1.7 |

Standing aside was not measured without screenfuls.

## The flood afterwards

`drill flood --phones --lines 0` at f81e04c1, on one quiet machine of 32 cores, once each. The old region had `--payments 42000000`, half of them sales, which filled that machine's disk. **100 million was not run.**
All the nodes' files left the page cache as the drives came, and the scrubs were due a minute before. Both runs kept every promise, and the host withheld 3 core-seconds from each.

| | New | Old |
|---|---|---|
| Unanswered | 0 | 0 |
| Median, p99, in ms | 49, 112 | 56, 146 |
| Worst window | 135 | **250** |
| Home screens' p99 | 86 | 122 |
| Drain, s | 96 | 113 |
| Memory, MiB | 1,305 | 1,579 |

**So the target, of a fifth more than a new region, is missed.** The worst window was not traced: we kept only the seconds from the 43rd on, whose own p99s lie between 78 and 206 ms, and mostly under 150.
In the first twenty seconds an old node used no more processor than a new one, and no more on reading history. It spent 4% of a core on hashing its state for a seal, and 2% more on sales. Its follower used 0.56 of a core against 0.30.
The suspects are the first seconds, when rows and ids are cold as well, and the follower's base.

## A blackout among phones

The blackout on capped disks was not run again, so it has never been timed with a table of sales.

`drill aged --phones --no-follower --scale 0.1` was run three times, with the nodes and their load on four threads of a machine whose load average was 130 to 150. **All three broke the promise about reads,** after the blackout.

| Code | Past | `blackout_s` |
|---|---|---|
| 03d00b6c | 7.6 million payments, with screenfuls | 51 |
| 03d00b6c | 50,000 | 44 |
| From before this entry's changes | 50,000 | 50 |

In the first, the nodes were ready 4 s after their start, and no other promise broke. The phones that had piled up then kept the region slow for as long as the load lasted.
So it comes neither from age nor from these changes. Whether it is only the starved machine is not known: `aged --phones` has not been run on a quiet one. [It was mostly the drill itself that starved](idle-time.md#reads-after-a-blackout).

## What still grows

- **The table of sales.** A code never expires, so no row can go. Each is compacted again and again, hashed for every seal, and copied in every base. Past 68 million rows the lowest filters no longer fit, and each sale is a read, eight at a time.
  Somewhere past 800 million, the next level's do not either, which is not handled. The cure is to file sales in the id index, which changes the state and the audit.
- A till that opens reads a thousand lines, however few are today's.
- Rows that a view reads, and the cutting of an old export's certificate, can still wait for the disk in a turn. None of that showed in the trace.
