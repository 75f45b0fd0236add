# Why an old region's flood, or a long one, was slower

**[Taken out](unreleased-work.md) before a release:** the views that pause. The scrub's reading in bursts stays, as part of its fix.

On five slow machines, the worst ten seconds of `flood --phones` were [354 ms in a new region, 1.8 s after ninety days and 5.3 s after 100 million payments](scale.md#old-regions-long-splits-and-two-down).
Those runs were not traced, and have not been repeated. This entry looks for what grows with age on one machine, so its causes are likely ones for those runs, and not proven.

## What grows

One store took 100 million payments among 300,000 accounts, as `BenchmarkAged` makes them. It kept only its last twelve volumes, for want of disk. It was set against a store with the same accounts and no past, on a busy machine.

| | New | Old |
|---|---|---|
| Rows, MB | 33 | 87 |
| Live heap, MiB | 49 | 238 |
| Processor for an import, with one payment for every 64, ns. Three runs of 15 million, in turn | 450, 440, 406 | 568, 725, 595 |
| Longest commit among those, ms | 46, 49, 33 | 26, 62, 39 |
| Processor for a home screen's lines from the page cache, µs | 15, for one line | 86, for sixteen |
| The same from the disk, in elapsed time | | 1,100 to 5,300 |

Our first guesses were wrong. No merge of ids, compaction or closing of a volume stalls Apply more in old age. An import costs 0.2 µs more: half of that is reading the rows of the history index, which every account has by then, and a third is compacting.
That is 6 s of a node's processor in a whole flood. (An earlier pair of runs, not made in turn, had the old store the faster.) The follower's first base is over before the flood begins.

Two things remained, beside the follower's later bases. Both are waits for the disk, which no profile of the processor shows.

**Home screens.** One phone in four opens one, of sixteen lines. In a new region everyone's lines lie in the same 120 MB. In an old one they are spread over gigabytes, a page apart or more, and each leads to the one before.
That is 3,200 reads a second on each node. A read held one of the node's two turns while it waited, and one of its two threads. At 0.3 ms each, such reads would take half of the node.

**The scrub.** It begins ten minutes after a start. So both slow runs met it, one after a fill of that length and one in a flood of 755 s, and no flood in a new region ever did. It read 4 or 32 KiB at a time, each with a timer, and waited in the read.

Go hands on the place of a thread that waits in a system call only when its monitor notices, which takes up to 10 ms. A run of short reads thus idles a core.

## What was built

**A view pauses.** It asks the page cache whether it has a page. If not, it asks the disk, gives up its turn, sleeps, and takes a new turn. Sixteen reads may be doing so at once, which bounds the queue before a sync of the log.
A long page follows all of its strides together, or a thousand pauses would outlast its request. That pass only fetches. The answer is read afterwards, by the same code as before.

| From a cold cache, alone, on a disk that answers in 75 µs. Three runs in turn, ms | Before: took, all of it in a turn | Now: took | In a turn |
|---|---|---|---|
| A home screen | 1.8, 1.1, 1.3 | 19, 18, 18 | 1.2, 1.1, 1.1 |
| A thousand lines of a small shop | 91, 75, 83 | 101, 103, 100 | 28, 28, 26, in 64 parts |
| A thousand lines of the busiest shop | 2.1, 1.9, 2.3 | 2.7, 2.7, 3.0 | 2.1, 2.2, 2.5 |

So it has a price. A cold home screen comes 17 ms later, and on an idle node its wake-ups triple its processor time. In return, the time in a turn no longer depends on the disk.

**The scrub asks ahead.** It asks for 256 KiB before it sleeps for its pace, and then reads from memory. A volume's scrub fell from 1.3 and 1.4 s of processor to 0.5 and 0.5, and from 30,000 switches to 7,400.
Measuring that showed [a bug](bugs/the-scrub-missed-large-folios.md).

## In a flood

No old region was flooded. A new one stood in for it. To make history cold, a script dropped its first two volumes from every node's page cache three times a second. A trial build began its scrubs early, repeated them, and could use the old code or the new.

First came five floods of five days on a 32-core machine, one of each kind, with 43 core-seconds withheld. Our time limit cut off the middle three before their check, so only their drains are known.
The last was faster than the first, which shows how little one run says. A sixth, after ten million payments, was cut off before its flood.

| | Neither | Cold, before | Cold, now | Scrubs, before | Scrubs, now |
|---|---|---|---|---|---|
| Drain, s | 30 | 48 | 36 | 45 | 26 |

Then one `flood --phones --days 28` on a quiet machine changed its kind every ten seconds. Each figure is of the last seven, and they are in order of time. Every promise held, and everyone was answered. Its worst window was 4.1 s.

| | Scan's p99, ms | Entries of imports a second |
|---|---|---|
| Neither | 34, 62, 57 | 57, 39, 35 |
| Cold, before | 60, 49, 182 | 39, 55, 16 |
| Cold, now | 42, 38, 108 | 52, 46, 32 |
| Scrubs, before | 52, 42, **4,144** | 45, 51, 4 |
| Scrubs, now | 36, 35, **674**, 109 | 25, 55, 26, 34 |

Each change had the lower p99 in all three pairs of neighbours, but by only 7 to 18 ms in the first two. Neither shows a clear gain in imports. A cold view's p99 rose from about 5 ms to between 44 and 73, and the log's write from 3 ms to 6 under the new scrub, which really reads the device.
This disk is fast. A slower one should gain more, and none was tried. The live heap went from 280 MB to 300 during the flood.

**Both figures in bold fell in the follower's second base,** which took 35 s from one node, though [bases are paced](worst-window.md). The first took 19 s, and did no harm. That was not traced further. A flood of ninety days has several bases, so this is now the first suspect for it.

Two more such runs had one core a node and 1,200 phones a second, on a busy machine. In the first, the scan's p99 was 517 ms before and 78 now when cold, and 108 and 123 before and 86 now under scrubs.
The second collapsed in its sixth window, which was cold under the old code and in which a base began. It never recovered, under either code: 24,162 went unanswered, and the drill failed. Our script deleted its record, so we do not know which promises broke.

**So neither target is shown to be met.**

## Not built

| Option | Why not |
|---|---|
| Only give up the turn, and wait in the read | The thread is still lost, and nothing bounds how many are |
| Tell Go that the call will block | That takes a private function of the runtime |
| Keep volumes' files open | Opening is a third of a warm home screen's 86 µs, which is under 1% of a core |
| Keep each account's last sixteen lines together | It would make a home screen one read, but every payment would write two more rows |
| Move the ids' filters out of Go's heap | They take a fifth of the room for garbage. That makes collections more frequent, and no longer |

## What still grows

- A cold line costs some 70 µs of processor on these virtual machines, however it is asked for. If all are cold, that is a fifth of a core and 3,200 operations a second of each disk. Only memory for the last few gigabytes of history avoids it.
- A receipt, an id, a row, an index entry, a search by date, and a cause on the page before its posting are still read in a turn.
- A follower reads a seventh of its copy again at every base, and a flood brings a base for each 256 MiB of log. That is on the follower's own machine.
