# Where the time goes

**The question for a whole 32-core machine:** a full-size flood with phones takes 84 to 90 s on nodes that are a third idle. What do imports wait for, and what do the slowest payments?

`drill flood --phones --lines 0 --where FILE` writes the tables below, from each node's `/metrics`. All runs are of 30 million certificates and 4,000 payments a second, on five nodes of two cores.

## How to read them

- **The limit.** Imports can have the cores that members leave, which are measured in the last second before the flood. The least time is the imports' processor time over those cores.
  It is given at what an import cost in the run, and at 270 ns. That floor is a model's estimate from a trial: 46 ns of SHA-256, 20 to post, 20 to open a parcel, 42 to copy to disks and peers, 45 for tills, and the rest in small parts.
  Disk and network are far from their limits: a node writes about 100 bytes for each import.
  A cost is all that the nodes used beyond their members' share, so it includes what the host withheld from a running thread, and what members' work loses to a full core's other thread.
- **Phases.** A node has a phase when it answers a confirmed read after it. Of five nodes, 90% is the last. Both drives are unloaded side by side, and each row counts from the row above.
- **The leader's bulk** is sampled at each tick: it has none queued, or that waits for the pace, for earlier entries to be applied, or for a pressed node.
- **A payment.** The first three rows are of the same payments. The others are each stage's own median and p99, so they do not add up.

## Before: 9bd19451, with phones

A 32-core AMD EPYC virtual machine, whose **host withheld 304 core-seconds**. So this run was slower than [the published ones](published-figures.md#the-runs-of-fac72900), and one stall of the host made its worst window 1,304 ms. It kept every promise.

| Took, s | Cores that members leave | An import at a node, ns | Least at that cost, s | Least at 270 ns, s |
|---|---|---|---|---|
| 117.0 | 1.26 | 2569 | 60.9 | 6.4 |

| Phase | Half the nodes had it, s | The last, s | Which | Entries | Credited | Leader's bulk: none / paced / behind window / yielding, % |
|---|---|---|---|---|---|---|
| cancels | 4.70 | 4.70 | 2 | 505 | 0 | 3 / 83 / 5 / 8 |
| second drive | 94.88 | 94.91 | 4 | 2348 | 23850862 | 4 / 41 / 11 / 45 |
| first drive | 115.36 | 115.36 | 4 | 693 | 5718081 | 1 / 54 / 11 / 35 |
| spares | 116.20 | 116.21 | 1 | 23 | 130752 | 33 / 33 / 0 / 33 |
| outcomes | 116.99 | 117.02 | 2 | 0 | 0 | 100 / 0 / 0 / 0 |

| Node | Cores: computing, % | In the kernel | Idle | Time: writing the log, % | Applying bulk | Applying orders | Members wait | Cores full | Collecting |
|---|---|---|---|---|---|---|---|---|---|
| 1 | 53 | 20 | 27 | 17 | 13 | 5 | 16 | 5 | 4 |
| 2 | 49 | 18 | 33 | 17 | 13 | 5 | 10 | 2 | 3 |
| 3 | 49 | 18 | 32 | 17 | 13 | 5 | 11 | 3 | 3 |
| 4 | 50 | 18 | 32 | 17 | 13 | 5 | 12 | 3 | 3 |
| 5, leader | 53 | 20 | 27 | 18 | 12 | 5 | 13 | 4 | 4 |

| A payment, ms | Typical | Slowest 1% |
|---|---|---|
| Whole (means of the middle tenth, and of the slowest 1%) | 56.4 | 912.8 |
| Of that: dial, handshake and scan | 15.5 | 27.1 |
| Tap to receipt | 40.9 | 885.7 |
| At the node: from the order to its answer | 34.9 | 655.7 |
| Of that: proposed until committed | 20.2 | 81.8 |
| Committed until applied | 1.1 | 14.4 |
| Applied until seconded | 1.5 | 24.9 |
| One write of the log | 1.5 | 19.9 |
| Applying one bulk entry | 4.3 | 12.3 |
| A goroutine's wait for a thread | 0.0 | 10.2 |

- **There is no tail of nodes.** The last has each phase within 30 ms of the third, and it is a different one each time. They apply one log, and the leader's window waits for a majority.
- **Nodes compute for half of their cores' time, and send for a sixth.** In profiles of a shorter run, calls on sockets took 23% of the processor time, and calls on files 4%.
- **The rest is waiting for the pacer,** which yields for over two fifths of the time. It yields mostly because members wait, while the cores are seldom full.
- **Members wait for a thread, and not for a core.** A crowded node has two threads for Go. In an execution trace, a quarter of a thread's time went in system calls on files, which keep it.
  The goroutines of consensus then queue behind the phones' for 10 to 13 ms at p99, at each of a round's steps. Orders that miss their round wait 20 ms more.

On a quieter machine (7 core-seconds withheld), in a flood of 32 days whose pace was changed every three seconds, the slowest 1% took 150 ms: 87 to scan and 62 to pay.
Their order's p99 was 59 ms to commit, 12 to be applied and 17 to be seconded.

## Before: 9bd19451, pooled

The same machine, a few minutes later, with 10 core-seconds withheld. This run was profiled, and not checked.

| Took, s | Cores that members leave | An import at a node, ns | Least at that cost, s | Least at 270 ns, s |
|---|---|---|---|---|
| 30.2 | 1.55 | 932 | 18.0 | 5.2 |

| Phase | Half the nodes had it, s | The last, s | Which | Entries | Credited | Leader's bulk: none / paced / behind window / yielding, % |
|---|---|---|---|---|---|---|
| cancels | 3.21 | 3.21 | 1 | 453 | 0 | 2 / 92 / 6 / 0 |
| second drive | 24.21 | 24.21 | 3 | 2371 | 23949262 | 1 / 14 / 72 / 12 |
| first drive | 29.24 | 29.24 | 4 | 720 | 5629313 | 15 / 15 / 61 / 9 |
| spares | 29.55 | 29.55 | 4 | 26 | 121780 | 67 / 0 / 33 / 0 |
| outcomes | 30.23 | 30.23 | 1 | 0 | 0 | 100 / 0 / 0 / 0 |

| Node | Cores: computing, % | In the kernel | Idle | Time: writing the log, % | Applying bulk | Applying orders | Members wait | Cores full | Collecting |
|---|---|---|---|---|---|---|---|---|---|
| 1 | 52 | 16 | 32 | 29 | 44 | 7 | 0 | 1 | 1 |
| 2, leader | 57 | 19 | 24 | 34 | 50 | 10 | 0 | 2 | 2 |
| 3 | 51 | 16 | 33 | 30 | 45 | 7 | 0 | 1 | 1 |
| 4 | 50 | 16 | 34 | 29 | 45 | 7 | 0 | 0 | 1 |
| 5 | 52 | 14 | 34 | 29 | 43 | 7 | 0 | 0 | 1 |

| A payment, ms | Typical | Slowest 1% |
|---|---|---|
| Whole (means of the middle tenth, and of the slowest 1%) | 16.4 | 79.5 |
| Of that: dial, handshake and scan | 0.2 | 5.8 |
| Tap to receipt | 16.3 | 73.7 |
| At the node: from the order to its answer | 15.5 | 47.9 |
| Of that: proposed until committed | 9.9 | 28.7 |
| Committed until applied | 0.9 | 11.7 |
| Applied until seconded | 0.6 | 7.8 |
| One write of the log | 1.9 | 8.5 |
| Applying one bulk entry | 3.5 | 11.9 |
| A goroutine's wait for a thread | 0.0 | 8.6 |

Here the pacer hardly matters. Bulk waits behind the window of two entries, while the applier is idle half of the time.

## After an even pace, a third thread and a block cache

**The question for a whole machine:** with [those changes](even-pace.md), where does the time go at 4,000 phones a second, and at 7,000?
Another such machine, whose host withheld 71 core-seconds. The run kept every promise. It was before the pace was kept from rising among the cancels.

| Took, s | Cores that members leave | An import at a node, ns | Least at that cost, s | Least at 270 ns, s |
|---|---|---|---|---|
| 72.6 | 1.24 | 1545 | 37.5 | 6.6 |

| Phase | Half the nodes had it, s | The last, s | Which | Entries | Credited | Leader's bulk: none / paced / behind window / yielding, % |
|---|---|---|---|---|---|---|
| cancels | 3.65 | 3.65 | 4 | 494 | 0 | 4 / 86 / 3 / 7 |
| second drive | 52.70 | 52.70 | 4 | 2171 | 22025808 | 0 / 61 / 10 / 28 |
| first drive | 71.33 | 71.34 | 1 | 906 | 7500092 | 1 / 63 / 13 / 23 |
| spares | 71.93 | 71.95 | 4 | 28 | 174584 | 27 / 27 / 18 / 27 |
| outcomes | 72.61 | 72.64 | 2 | 0 | 0 | 100 / 0 / 0 / 0 |

| Node | Cores: computing, % | In the kernel | Idle | Time: writing the log, % | Applying bulk | Applying orders | Members wait | Cores full | Collecting |
|---|---|---|---|---|---|---|---|---|---|
| 1 | 51 | 21 | 28 | 21 | 20 | 8 | 4 | 1 | 4 |
| 2 | 48 | 22 | 30 | 21 | 20 | 8 | 3 | 1 | 3 |
| 3 | 47 | 20 | 33 | 20 | 19 | 8 | 2 | 0 | 3 |
| 4 | 47 | 20 | 33 | 20 | 19 | 8 | 2 | 0 | 3 |
| 5, leader | 53 | 21 | 26 | 22 | 20 | 8 | 3 | 1 | 4 |

| A payment, ms | Typical | Slowest 1% |
|---|---|---|
| Whole (means of the middle tenth, and of the slowest 1%) | 42.7 | 209.3 |
| Of that: dial, handshake and scan | 13.1 | 15.6 |
| Tap to receipt | 29.6 | 193.7 |
| At the node: from the order to its answer | 25.7 | 179.4 |
| Of that: proposed until committed | 15.0 | 87.0 |
| Committed until applied | 1.1 | 12.5 |
| Applied until seconded | 1.0 | 12.5 |
| One write of the log | 1.6 | 18.9 |
| Applying one bulk entry | 3.7 | 12.3 |
| A goroutine's wait for a thread | 0.0 | 9.5 |

Its worst window was 252 ms, and **that was the disk.** In five of its seconds, a write of the log took 76 to 153 ms at all five nodes at once, which share one virtual disk with the backup. We did not find whether the host or our own writes caused that.
Of the spans of five seconds with no such stall, the first had a p99 of 120 ms, as the pace came down from the cancels', and the others 65 to 113.

At 7,000 a second, a flood of four days took 45 s, which is 240 s for three weeks. Its worst window was 156 ms, and nobody went unanswered. Imports yielded for two fifths of the time, and some node was collecting for a quarter of it. That run was not checked.

## At 974c922c

A quiet machine of the same kind, which withheld 15 core-seconds, with seed 525336448825. The run kept every promise. Its build had a trial's tracing in it, turned off.
**Both targets are missed: the worst window was 258 ms, and tills' 143.** It was not run in turn with older code, so it shows no gain over [the published runs](published-figures.md#the-runs-of-fac72900), and its worst window is twice theirs.

| Took, s | Cores that members leave | An import at a node, ns | Least at that cost, s | Least at 270 ns, s |
|---|---|---|---|---|
| 90.7 | 1.16 | 1663 | 42.8 | 7.0 |

| Phase | Half the nodes had it, s | The last, s | Which | Entries | Credited | Leader's bulk: none / paced / behind window / yielding, % |
|---|---|---|---|---|---|---|
| cancels | 3.65 | 3.67 | 2 | 278 | 0 | 4 / 81 / 0 / 15 |
| second drive | 69.79 | 69.80 | 5 | 2256 | 22916166 | 0 / 71 / 3 / 26 |
| first drive | 89.35 | 89.36 | 3 | 799 | 6627159 | 0 / 71 / 5 / 24 |
| spares | 89.97 | 89.97 | 4 | 23 | 155597 | 15 / 62 / 0 / 23 |
| outcomes | 90.74 | 90.74 | 5 | 0 | 0 | 100 / 0 / 0 / 0 |

| Node | Cores: computing, % | In the kernel | Idle | Time: writing the log, % | Applying bulk | Applying orders | Members wait | Cores full | Collecting |
|---|---|---|---|---|---|---|---|---|---|
| 1 | 56 | 15 | 28 | 12 | 18 | 8 | 5 | 4 | 3 |
| 2 | 52 | 15 | 33 | 11 | 18 | 8 | 2 | 1 | 2 |
| 3 | 54 | 15 | 31 | 12 | 18 | 8 | 4 | 3 | 2 |
| 4 | 52 | 14 | 34 | 11 | 18 | 8 | 3 | 1 | 2 |
| 5, leader | 56 | 16 | 28 | 12 | 19 | 8 | 5 | 3 | 3 |

| A payment, ms | Typical | Slowest 1% |
|---|---|---|
| Whole (means of the middle tenth, and of the slowest 1%) | 44.0 | 184.2 |
| Of that: dial, handshake and scan | 13.4 | 100.4 |
| Tap to receipt | 30.7 | 83.8 |
| At the node: from the order to its answer | 26.1 | 72.1 |
| Of that: proposed until committed | 13.5 | 42.7 |
| Committed until applied | 1.7 | 10.8 |
| Applied until seconded | 0.9 | 10.7 |
| One write of the log | 1.5 | 9.7 |
| Applying one bulk entry | 4.7 | 12.7 |
| A goroutine's wait for a thread | 0.0 | 9.3 |

A typical second had a p99 of 85 ms. Four had 184 to 367, about 65 s in, and **we did not trace them.** Scans were slow as well as taps, so they are unlike the disk's stalls above.

A flood of 90 days followed on that machine, whose processors then waited 355 core-seconds for the host. We stopped it at 430 s, set-up included, with between 40 and 60% of the first drive in. It gave no figures.

## What stands in the way

| Obstacle | The measurement | What might move it |
|---|---|---|
| An import beside phones costs six times its floor | 1,545 and 1,663 ns, against 824 with no memos, tills or phones. To take 55 s at that cost, the mean node would be 87% busy | Many small savings: in the profile, posting, verifying and compacting are each under a quarter of it |
| Members wait once nodes are about 72% busy | [More imports bought a worse p99](even-pace.md#the-pace), or nothing. Go has no priorities, and a goroutine's wait for a thread is still 9 ms at p99 | Cheaper phones, which take 0.8 of a core. Threads of low priority for the background were not tried |
| Any node's collection stops imports | Each collects for 2 to 4% of the time, so they are about half of the yielding. Without that rule, imports rose by a tenth and the p99 from 90 to 113 ms | Less garbage, of which most is `crypto/tls`'s, or collections at the same time |
| One bad second decides the worst window | The last two runs each had four or five | A trace of them, on nodes with disks of their own |
| Pooled, the window of two entries | The applier is idle half of the time. [Four](even-pace.md#a-wider-window) gave 30% more | A payment would wait behind more bulk |

## The spike after a minute

**The question for a whole machine:** three full floods in seven had a few slow seconds, 62 to 77 s in. What do the nodes, the load and the kernel do in those seconds?

Against 9bd19451, in turn, 7edf1764 had worst windows of 113, 116 and 247 ms for 129, 120 and 122, and drained in 86, 86 and 93 s for 86, 75 and 72. Three more runs of it had 117†, 105 and 277 ms.
We then read every node's metrics, each process's time and the kernel's counters once a second, and profiled nodes in pieces of four seconds. The sampler is commit 0a3e1e6b, which is not in the tree. The nodes' code was that of ac5a8200.

| Seed | Core-seconds withheld | Worst window, ms | Drain, s | Its slowest seconds |
|---|---|---|---|---|
| 242314168548 | 94 | 132 | 91 | 8 to 17 s in, while the heap grew into memory that it had never touched |
| 28930512540 | 76 | 119 | 96 | None over 150 ms |
| 387919188100 | 189 | 183 | 121 | At 47 s, while the host took six or seven cores |
| 197071998131 | 758 | 9,284 | 164 | 33 to 76 s in. We did not fetch its samples |
| 607340019890 | 778 | 11,432 | 188 | 28 to 34 s in, while the host took 12 to 16 cores |

All kept their promises, and answered everybody. **None had the spike, so it is still not traced,** and nothing was taken back on a guess. In the first run nothing happens at that time by itself: no base, no hashing for a seal, and no change in the heap or in the rate of collections.

The two worst runs show where a busy host becomes too much. Members alone take 0.8 of a node's two cores. Once the host left a node about one core, imports were already at their trickle, and each node refused 6,000 to 11,000 hedges a second.
The median was then 10 s, and it was back at 150 ms within two seconds of the host's easing.

The profile is flat. Handshakes take 25%, writes to sockets 10%, applying imports 10%, feeds 6% with their writes, and saving volumes and compacting 4% each.
An import leaves about 200 bytes of garbage at a node, which brings a collection every six seconds. No one place makes over an eighth of that, so we did not pool any.

## At d1332de5

The first of [the release's three floods](published-figures.md#the-runs-of-release-04), with two core-seconds withheld. None of the three had the spike.

| Took, s | Cores that members leave | An import at a node, ns | Least at that cost, s | Least at 270 ns, s |
|---|---|---|---|---|
| 82.4 | 1.18 | 1547 | 39.3 | 6.9 |

| Phase | Half the nodes had it, s | The last, s | Which | Entries | Credited | Leader's bulk: none / paced / behind window / yielding, % |
|---|---|---|---|---|---|---|
| cancels | 4.13 | 4.13 | 5 | 274 | 0 | 5 / 78 / 1 / 16 |
| second drive | 61.96 | 61.96 | 3 | 2283 | 23210573 | 0 / 72 / 4 / 24 |
| first drive | 81.17 | 81.17 | 4 | 769 | 6368062 | 1 / 73 / 4 / 23 |
| spares | 81.61 | 81.63 | 3 | 23 | 121040 | 25 / 75 / 0 / 0 |
| outcomes | 82.41 | 82.42 | 4 | 0 | 0 | 100 / 0 / 0 / 0 |

| Node | Cores: computing, % | In the kernel | Idle | Time: writing the log, % | Applying bulk | Applying orders | Members wait | Cores full | Collecting |
|---|---|---|---|---|---|---|---|---|---|
| 1 | 54 | 15 | 31 | 12 | 18 | 7 | 2 | 1 | 3 |
| 2 | 52 | 14 | 34 | 11 | 18 | 7 | 2 | 1 | 2 |
| 3 | 53 | 15 | 33 | 12 | 18 | 7 | 1 | 1 | 2 |
| 4, leader | 60 | 16 | 24 | 14 | 19 | 8 | 4 | 7 | 3 |
| 5 | 52 | 14 | 33 | 11 | 18 | 7 | 1 | 1 | 2 |

| A payment, ms | Typical | Slowest 1% |
|---|---|---|
| Whole (means of the middle tenth, and of the slowest 1%) | 42.7 | 106.5 |
| Of that: dial, handshake and scan | 13.1 | 48.7 |
| Tap to receipt | 29.7 | 57.9 |
| At the node: from the order to its answer | 25.3 | 62.4 |
| Of that: proposed until committed | 14.3 | 42.4 |
| Committed until applied | 1.1 | 8.7 |
| Applied until seconded | 0.8 | 9.5 |
| One write of the log | 1.6 | 8.4 |
| Applying one bulk entry | 4.4 | 12.3 |
| A goroutine's wait for a thread | 0.0 | 9.3 |

## At dfc6c509

Before this round's work on speed, with seed 796085014974 and one core-second withheld. Its worst window was 117 ms. Release 0.4 ran just before it, and took 120 s with 164 ms, while 25 core-seconds were withheld. No table was made of this code with two down.

| Took, s | Cores that members leave | An import at a node, ns | Least at that cost, s | Least at 270 ns, s |
|---|---|---|---|---|
| 85.0 | 1.14 | 1503 | 39.6 | 7.1 |

| Phase | Half the nodes had it, s | The last, s | Which | Entries | Credited | Leader's bulk: none / paced / behind window / yielding, % |
|---|---|---|---|---|---|---|
| cancels | 3.42 | 3.42 | 1 | 247 | 0 | 4 / 77 / 4 / 14 |
| second drive | 63.82 | 63.82 | 2 | 2322 | 23514435 | 0 / 71 / 4 / 25 |
| first drive | 83.75 | 83.76 | 5 | 722 | 6055154 | 3 / 72 / 3 / 23 |
| spares | 84.32 | 84.33 | 1 | 21 | 130710 | 36 / 45 / 0 / 18 |
| outcomes | 85.03 | 85.03 | 4 | 0 | 0 | 100 / 0 / 0 / 0 |

| Node | Cores: computing, % | In the kernel | Idle | Time: writing the log, % | Applying bulk | Applying orders | Members wait | Cores full | Collecting |
|---|---|---|---|---|---|---|---|---|---|
| 1 | 57 | 15 | 28 | 12 | 19 | 8 | 3 | 4 | 3 |
| 2 | 54 | 14 | 32 | 12 | 18 | 7 | 2 | 2 | 3 |
| 3 | 53 | 15 | 32 | 12 | 18 | 7 | 2 | 1 | 3 |
| 4 | 52 | 14 | 34 | 11 | 18 | 7 | 1 | 0 | 2 |
| 5, leader | 57 | 16 | 26 | 13 | 18 | 8 | 2 | 3 | 3 |

| A payment, ms | Typical | Slowest 1% |
|---|---|---|
| Whole (means of the middle tenth, and of the slowest 1%) | 42.7 | 105.4 |
| Of that: dial, handshake and scan | 13.0 | 50.7 |
| Tap to receipt | 29.7 | 54.6 |
| At the node: from the order to its answer | 25.3 | 61.4 |
| Of that: proposed until committed | 13.4 | 41.7 |
| Committed until applied | 1.1 | 8.7 |
| Applied until seconded | 0.8 | 9.2 |
| One write of the log | 1.6 | 8.5 |
| Applying one bulk entry | 4.6 | 12.3 |
| A goroutine's wait for a thread | 0.0 | 9.2 |

## With low threads

One flood with phones after [turns were lent and background work was lowered](low-threads.md), with seed 466951127041. It kept every promise. The host withheld 23 core-seconds, and its worst window was 207 ms.

| Took, s | Cores that members leave | An import at a node, ns | Least at that cost, s | Least at 270 ns, s |
|---|---|---|---|---|
| 64.0 | 1.19 | 1559 | 39.5 | 6.8 |

| Phase | Half the nodes had it, s | The last, s | Which | Entries | Credited | Leader's bulk: none / paced / behind window / yielding, % |
|---|---|---|---|---|---|---|
| cancels | 3.49 | 3.51 | 4 | 278 | 0 | 3 / 86 / 0 / 11 |
| second drive | 48.65 | 48.65 | 4 | 2413 | 23291935 | 2 / 50 / 20 / 27 |
| first drive | 62.30 | 62.30 | 1 | 801 | 6258579 | 45 / 17 / 25 / 13 |
| spares | 63.03 | 63.03 | 3 | 25 | 149564 | 53 / 13 / 0 / 33 |
| outcomes | 64.02 | 64.02 | 1 | 0 | 0 | 100 / 0 / 0 / 0 |

| Node | Cores: computing, % | In the kernel | Idle | Time: writing the log, % | Applying bulk | Applying orders | Members wait | Cores full | Collecting |
|---|---|---|---|---|---|---|---|---|---|
| 1 | 62 | 16 | 21 | 19 | 28 | 10 | 3 | 0 | 4 |
| 2 | 60 | 16 | 24 | 18 | 28 | 10 | 2 | 0 | 3 |
| 3 | 59 | 16 | 25 | 18 | 27 | 9 | 1 | 0 | 3 |
| 4, leader | 63 | 17 | 19 | 20 | 30 | 10 | 3 | 0 | 4 |
| 5 | 60 | 16 | 24 | 17 | 28 | 9 | 3 | 0 | 3 |

| A payment, ms | Typical | Slowest 1% |
|---|---|---|
| Whole (means of the middle tenth, and of the slowest 1%) | 44.9 | 163.0 |
| Of that: dial, handshake and scan | 14.7 | 90.8 |
| Tap to receipt | 30.2 | 72.2 |
| At the node: from the order to its answer | 25.1 | 83.9 |
| Of that: proposed until committed | 15.0 | 45.9 |
| Committed until applied | 1.7 | 15.5 |
| Applied until seconded | 0.9 | 12.4 |
| One write of the log | 1.7 | 11.8 |
| Applying one bulk entry | 4.7 | 16.4 |
| A goroutine's wait for a thread | 0.0 | 9.7 |

The nodes are 23% idle, where they were 30%, and the drain is within twice the limit at this cost. There is still no tail of nodes. What stands in the way of 55 s and 100 ms:

| Obstacle | The measurement |
|---|---|
| An import still costs six times its floor | At 1,559 ns, 55 s needs the mean node 83% busy. The one design that reached that had a p99 of 109 ms |
| Collections | The five nodes' add up to 17% of the time, which is most of the yielding |
| One drive alone does not keep the log fed | For the last 14 s the leader had nothing queued for 45% of the time. We suppose that its few requests wait for the low thread |
| Applying cannot be lowered, since payments follow it in the log | It has the ledger's lock for 28% of the time, and 16 ms at a time at p99 |

**With two down,** for 25 s of `--down 2 --days 4`, with seed 655275492854 and 2 core-seconds withheld. No work is lowered at the trickle, and this build had no low threads. It kept every promise, answered everybody, and had a worst window of 250 ms.

| Phase | Entries | Credited | Leader's bulk: none / paced / behind window / yielding, % |
|---|---|---|---|
| the outage | 194 | 931219 | 5 / 0 / 0 / 95 |

| Node | Cores: computing, % | In the kernel | Idle | Time: writing the log, % | Applying bulk | Applying orders | Members wait | Cores full | Collecting |
|---|---|---|---|---|---|---|---|---|---|
| 3, leader | 55 | 18 | 27 | 6 | 2 | 6 | 6 | 10 | 4 |
| 4 | 54 | 17 | 29 | 5 | 2 | 6 | 5 | 11 | 4 |
| 5 | 53 | 18 | 29 | 5 | 2 | 6 | 5 | 9 | 4 |

| A payment, ms | Typical | Slowest 1% |
|---|---|---|
| Whole (means of the middle tenth, and of the slowest 1%) | 57.3 | 239.7 |
| Of that: dial, handshake and scan | 15.4 | 179.3 |
| Tap to receipt | 41.9 | 60.4 |
| At the node: from the order to its answer | 24.7 | 74.7 |
| Of that: proposed until committed | 13.5 | 57.3 |
| Committed until applied | 1.1 | 8.2 |
| Applied until seconded | 1.4 | 12.7 |
| One write of the log | 0.9 | 5.2 |
| Applying one bulk entry | 1.8 | 9.8 |
| A goroutine's wait for a thread | 0.0 | 9.7 |

Imports are then 2% of the applier's time. The slowest members are slow to scan, which fits phones that dial the two silent nodes first.
