# Low threads, and turns that waited for a lock

**The problem.** Beside phones a flood drained in 85 s, with a worst window of 117 ms, on nodes that were 30% idle. Whenever imports went faster, members waited. The targets are 55 s and 100 ms.

**The question for a whole machine:** if the kernel puts members first, can imports have the idle time?

A model ran these trials. One build changes its design every few seconds within one flood. It is the commit "node: try the kernel's idle class and polite steps for imports, in turn", which has its scripts and is not in the tree.
*Quiet* is a 32-core EPYC machine that ran nothing else, at full size. *Whole* is the p99 of a scan and a tap of the same design, paired at random.

## Why members waited on idle cores

An execution trace of a follower showed it. An entry of imports holds the ledger's lock for 5 ms, and sockets are read every 5 ms. A beat's scans meet that lock in the middle of their turn, and a node of two cores has two turns.
So two beats' scans, or one and a slice that was being screened, kept every handshake from the core that the applier left idle. In four seconds, requests waited 2.9 s for that lock, of which 0.8 s were scans in their turns.

Now a reader that has to wait lends the scheduler a turn (`schedule.Turns.Lend`). That is one place for every reader. To have scans give their turn up [was tried once](member-wait.md), and left feeds and screening as they were.

## The designs

| Design | What it is |
|---|---|
| Paced | The [pacer](even-pace.md), with three threads for Go |
| Rounds | No pace. Two entries ride in each of the members' rounds, until members wait or a node collects |
| Idle class | Opening parcels, screening, flushes and compactions run on threads of `SCHED_IDLE`, and Go has four |
| Nice | The same at a niceness of 12, which keeps a sixteenth of a core that is in demand |
| Preview | The leader sends each batch ahead, every replica verifies it on a low thread, and it enters the log once a majority has, or when the trickle is due |
| Polite | No low threads. Background work parks in Go's poller after each millisecond, and so runs when nothing else can |

## Without a pace

*Quiet*, 28 days, about 20 s of each design. The host withheld 10 core-seconds. Each row follows the one above it, and inherits its flushes, which wrongs the first.

| Design | Thousand imports a second | Cores | Median, ms | Whole | Scan's p99 | Tap's |
|---|---|---|---|---|---|---|
| Paced, as it was | 245 | 1.41 | 45 | 97 | 50 | 71 |
| Paced, and turns are lent | 348 | 1.40 | 45 | 86 | 35 | 69 |
| Rounds, idle class and preview | 401 | 1.57 | 53 | 124 | 61 | 96 |
| The same, and turns are lent | 456 | 1.63 | 53 | 108 | 45 | 83 |
| Rounds, and turns are lent | 415 | 1.62 | 58 | 143 | 91 | 103 |

So lending takes a quarter off a scan's p99 in both pairs. At the same use of the cores, the kernel's priorities take a quarter off the whole, and import a tenth more. But without a pace no design stays under 100 ms.
Rounds also cost the median 8 ms, since orders are then held for the next round, and a quick pace brings rounds sooner.

## With the pace

*Quiet*, seed 521697986271, 12 to 18 s of each design, and each with a pace of its own. **The host withheld 63 core-seconds,** which slows all the rows. All lend turns.

| Design | Thousand imports a second | Cores | Median, ms | Whole | Whole in its best, middle and worst three seconds |
|---|---|---|---|---|---|
| Three threads, none low | 186 | 1.43 | 48 | 169 | 97, 110, 238 |
| The same, and full cores do not press | 273 | 1.47 | 51 | 179 | 92, 109, 292 |
| Idle class | 414 | 1.60 | 48 | 122 | 71, 122, 150 |
| **Nice** | 436 | 1.60 | 48 | 104 | 93, 107, 113 |
| Idle class and preview | 534 | 1.77 | 51 | 109 | 94, 121, 136 |

Full cores did not press in the last three rows either. Then whole floods, one each, on the same machine. All kept their promises, and answered everybody.

| | Seed | Drain, s | Worst window, ms | p99 | Tills' worst | MiB | Withheld |
|---|---|---|---|---|---|---|---|
| Before, dfc6c509, on another machine of the kind | 796085014974 | 85.0 | 117 | | | | 1 |
| All of this entry but low threads | 368773561673 | 82.9 | 107 | 89 | 70 | 1,375 | 9 |
| With nice threads | 466951127041 | 64.0 | 207 | 127 | 111 | 1,374 | 23 |

**Both targets are still missed, and the last run's wait is worse.** Its middle second had a p99 of 99 ms, against 84. Its worst window had two seconds of 243 and 261, which we did not trace. Side by side in one flood, and so under the same host, nice threads had the better wait and the more imports. Neither comparison was repeated.

**So low threads are not in the tree.** The wait is the main figure, and they had not met two nodes down, a busy host, a crush or an attack. They are commit 4b69b6ad, and the rest of this entry's changes stay.
[Three floods in turn](published-figures.md#the-runs-of-b6d1f66b-and-47ef32a3) then gave 49 to 65 s and 100 to 115 ms with them. Without them, the one run on as quiet a host gave 57 s and 104 ms. So they are no worse, and no gain is shown yet.

**The pacer stays,** since low threads without it gave the longer wait. With them, their time did not count towards full cores.

**The preview is the lead to follow.** It was the only design at the rate that 55 s needs, but on twelve seconds of data. It is not kept yet, since it adds two messages that need a level, and sends each import across the network twice.
So every replica still verifies a slice on an ordinary thread, once that is in the log.

## What a low thread can hold up

| Danger | What bounds it |
|---|---|
| It is stopped while it has one of Go's processors | Go has two more than there are cores while work is lowered |
| Go stops the world, and waits for it | The threads that kept it from a core have stopped too. Another program on the same cores has not, which is one reason against the idle class |
| It holds a lock that a payment needs: Pebble's, the shelf's, the verifier's or the runtime's | Each is held for microseconds. **That cannot be ruled out without a second process,** so the thread keeps a sixteenth of a core, and not the idle class's three thousandths |
| A flush starves, and apply waits for it; or screening starves, and imports stop | Work is lowered only while more than twice the trickle comes in, and waiting members end that within two seconds |
| A thread cannot get its priority back | A flush's thread ends with it. Other work chooses its thread each time |

## A cheaper import

These came from profiles of a busy Xeon, and were not timed apart. **Together they show no gain in the drill's own figure,** which was 1,693 and 1,559 ns in the two floods above, against 1,503. That figure includes what the host withheld.

- **The leader counted its peers' cargo 800 times a second,** since each of 39 streams of outcomes woke its keeper whenever it grew. That was a twentieth of the node that sets the pace. A keeper that has cargo already now sleeps on.
- **A flush began every second,** since an import's pages counted like a payment's towards the bound on a replay. They replay four or five times as fast, and now count a quarter. Flushes and compactions were a sixth of an import, and their files slow every seek.
  The price is about 40 MB more of pages in memory, and the log's own bound of 32 MiB on a replay.

## The window

It now widens from two entries to as many as the leader applies in 20 ms, and four at most. Entries of 10 ms still get two, and the test of that is unchanged.

**No gain is shown.** One pooled flood, *quiet*, with seed 88824745724 and 1 core-second withheld, drained in 29.5 s with a worst window of 42 ms. Earlier ones took 26 to 30 s, and none was run in turn.
The window was full for 28% of its main phase, and not 72%. But the pace then held imports back for 56%, since the busiest node used 1.5 cores, and in the last phase the leader had nothing queued for half of the time.
Work is not lowered without a crowd of phones, which is the next thing to try there. The wider window stays because the flood with low threads was measured with it.

## The trickle's entries

Eight full entries a second take a node 0.15 of a core, when three nodes have none to spare. A node whose members have waited 80 ms, or that is over 70% busy while another is away, now proposes one slice at a time (`flow.Strain`). That is a third of the work.
With [two down](where-the-time-goes.md#with-low-threads), an entry held 4,800 imports and took 1.8 ms to apply, and not 4.7. It was not run in turn with full entries.
The entries that were queued already take about two seconds more. The price is that a flood which meets nothing but such nodes takes about 20 minutes, and not 8.

Returning nodes get three times what each round carries, so their catching up shrinks with the trickle too. It was not changed otherwise.

## What failed

- **Two runs decide nothing.** They ran on the quiet machine, and lost 680 and 315 core-seconds to its host. They had the polite design, entries of one slice, no pause for collections, and shorter rounds. The one that finished gave 300 to 344 thousand for all five of its designs, with a whole of 209 ms or more.
- **A shared Xeon could not rank the designs.** Four floods jammed there, at 1,300 to 4,000 phones a second, and one of them with its load starved broke "reads are answered". In a fifth, at 1,500, the idle class with preview gave 273 thousand and 248 ms, the polite design 262 to 270 and 411 to 538, rounds alone 255 and 387, and the pacer 131 and 669.
- **Verifying on a low thread without a preview** was not built again. A payment then [waits behind the slice](flood-speed.md#what-failed-and-wrong-guesses).
