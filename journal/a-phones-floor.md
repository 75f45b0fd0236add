# What is left of a phone's cost

**The problem.** A payment by phone takes 1.1 ms of the nodes' processor, and should take 0.9. With two nodes down that cost is all the slack there is. A trial had cost 0.72 ms on nodes of one core and 1.1 on two,
so we supposed that a third went on waking threads, and could be designed away.

**The outcome. That guess was wrong, and the target is missed.** Waking costs about 5% at the usual load, and 1.5% at a saturated node, where half of the time is inside `crypto/tls`. What we kept gains a few percent at a full node, and nothing that a drill shows.

*Quiet* is a 32-core AMD EPYC virtual machine that ran nothing else. *Busy* is a shared Xeon, on which a payment took over 2 ms. There the load starved in every drill of phones, so only its shares and counts mean anything.

## The third

| *Busy* | |
|---|---|
| One X25519, alone on the ten cores used: the best 2%, the median, the 90th percentile, in µs | 58, 78, 105; 70, 78, 93 |
| Two at once, on one node's pair of cores | 49 to 50, 62 to 78, 85 to 108 |
| Ten at once | 49 to 59, 55 to 84, 83 to 123 |
| A bare connection at 1,200 a second on two cores, µs | 881, 921, 916, 971 |
| Beside it, on one core | 829, 788, 784, 884 |

The same sum takes 49 µs or 78, whatever our other cores do. We take that for the host's other threads on the same physical core, which no design of ours can reach. [A quiet machine](front-at-its-limit.md) showed a like factor, 1.44, once all its cores were busy.
A second core adds 6 to 17% to a connection. In `perf`, 5 points of that were Go's scheduler and monitor. And the trial's 0.72 had [the own handshake](own-handshake.md).

## Where it goes

By `perf record -e cpu-clock -g`, with the kernel. The first column is the range of six *quiet* runs of `steady --phones --scale 0.3 --rate 4000 --for 36s`, whose nodes ran the variants below.
They took 1.17, 1.07, 1.04, 1.06, 1.20 and 1.10 ms a payment, with medians of 33 to 36 ms and p99s of 60 to 72. The host withheld 12 core-seconds from the fifth, and under 2 from the others. They had under a third of the tills, so heartbeats count for too little.
The second column is one *busy* run of the old code, with two nodes frozen and the others at nine tenths of their cores. It made more handshakes than payments.

| % of the nodes' time | Five nodes | Three, saturated |
|---|---|---|
| X25519, ML-KEM and ECDSA | 26 to 29 | 51, with the next row and the flight's write |
| The rest of the handshake | 9 | |
| The kernel: the flight and two answers; accepting, reading and polling; closing | 7; 3; 2 | In the other rows |
| Our loop, door and limits | 5 | 14 |
| Routes and ingress | 5 to 6 | 6 |
| Two signatures | 6 | 4 |
| Applying | 6 to 7 | 3 |
| Peers' messages; the log's writes | 6; 2 | 3; 2 |
| Tills' lines; heartbeats | 4; 1 | 1; 1 |
| Opening home screens | 5 to 6 | 3 |
| Go's scheduler and monitor | 5 to 6 | 1.5 |
| Collections and stacks | 0 to 4 | 4 |

| For each payment, with five nodes | |
|---|---|
| System calls | 31 |
| Of those, writes to clients; reads of them | 5.3; 4.3 |
| Polls; futexes; naps | 2.7; 1.6; 1.0 |
| Context switches | 3.6 |
| Syncs; rounds of the log | 0.14; 0.014 |

A follower writes to its peers about nine times in a round: 1 acknowledgement, 1.3 proposals, 0.7 reads, 0.4 heartbeats, 2 polls and answers for [seconds](seconding.md), 2.9 probes and reports, and 0.9 regular swaps of digests.
Those are counts from a *busy* run. Most of the probes are the roll call's.

**Consensus hardly queues behind handshakes.** With no flood, a goroutine waits for a thread 0.7 ms at the 90th percentile, and 2.6 to 3.1 at the 99th. The 9 ms of [the tables](where-the-time-goes.md) come with imports.

## What was kept

| Change | Measure | Before | After |
|---|---|---|---|
| The limiter's heap holds its keys, and is lazy. By the sums, three nodes with every phone and till are always full of connections | `go test ./internal/limit/fair -bench Phone`, in turn, µs | 3.6, 3.4, 3.4 | 2.2, 2.1, 2.3 |
| | Its comparisons, with cold caches, in a jam's profile | 2.9% | Not measured |
| 512 idle coroutines, and not 128. They may keep about 12 MiB more after a jam | Growing stacks, in jams' profiles | 1.3, 1.5 and 0.7% | 0.2%, with 1,024 |
| A home screen makes one system call for a cached page and not two, and seeks its purses once | By the profile only | | About 0.4% less |

## What lost

In the six *quiet* runs each node had another variant. Each figure is a follower's processor time against that of the follower with the first variant, in the same run, once the heaps had grown.
They are in "server: try huge pages, a third thread and slacker timers, one to a node".

| Variant | % | Why not |
|---|---|---|
| The log's syncs hand their thread's place on at once | | See below |
| As it was | +0.9, −2.6, +1.5, +1.1 | |
| The heap asks for huge pages | −3.1, −2.7, −4.7, −1.3, −5.4 | [Its stalls](huge-pages.md) are dearer |
| A goroutine gathers touched memory into huge pages, by `MADV_COLLAPSE` | +0.6, +1.0, −7.1 | One call took up to 21 ms, and 50 on the *busy* machine |
| Three threads for Go | +1.8, +7.3, +2.5 | The wait for a thread fell to 1.8 ms at p99, which does not pay for it |
| Timers may be 3 ms late, and not 1 | −5.7, −2.3, −3.5 | It saves naps that a saturated node does not take, and a thread that waits for a disk would keep its place three times as long |

**Handing the place on** was the design that we believed in. A saturated node idled 2% of its time in syncs, since Go takes a thread's place back only after a millisecond or two. In alternate seconds of one jam that did fall to 0.5%.
But the writer then queues for a thread after each of its two syncs. We timed it beside two goroutines that yield each millisecond, as greeters do, with a node's timers and turns:

| *Busy*, six times in turn | A write's median, ms | Cores that the two got |
|---|---|---|
| As it is | 1.3, 1.8, 1.9, 1.4, 2.0, 2.9 | 1.71 to 1.86 |
| Handed on | 6.3, 5.2, 4.5, 4.4, 5.7, 6.9 | 1.71 to 1.85 |

It came in "watchfs: hand a thread's place on before the log's syncs". It might yet win on a slow disk, where we did not try it.

**Go 1.27.5** took 960, 978 and 976 µs for a bare connection, beside 835, 930 and 929. Go 1.28 is still no release. `tls.Config` has no hook for the key exchange, and ignores its `Rand` there.

## Not built

Each is by the profile, at five nodes. Together they would leave about 1.0 ms.

| | At most | Against it |
|---|---|---|
| Standbys hear of no sales | 3% | A till whose own link fails would wait seconds |
| The roll is called through the leader, reads ride with proposals, and digests are pushed | 3%, and half as much at three nodes | Three changes to failure detection and agreement, two of them on the wire |
| Views share an open volume, and skip the seeks of empty tables | 1.5% | A repaired volume must be opened again. The tables are empty only in drills |
| A filter over the newest sales' rows | 1% | Another structure that must agree with the store |
| Heartbeats exactly two seconds after the last write | 0.3% | |

## What stands in the way

0.9 ms needs a fifth off. The handshake, the signatures and the clients' sockets are 55%, so that would be nearly half of all the rest, in which no part is over 7%.
Only the handshake is large enough: [our own](own-handshake.md) halves it, and Go 1.28 should take 7% off a payment. Until then a region's slack must come from fewer hedges, or a third core.

**The peaks were not run again.** In a *busy* profile of batches at 35,000 a second, applying was 28%, the orders' signatures 14%, reads 15%, peers 10% and compaction 5%. No step of applying was over 5%.
