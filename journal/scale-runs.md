# Forty regions on separate machines

The whole network ran seven times at 60,000 payments a second, through a split, failures, boats and satellite windows. The checker
passed each merged record of 21 million payments, and balances summed to the supply exactly. **In the last run, on 200 machines, p99 was 70 ms or
less in every region,** against an aim of 300. The one before, on quicker machines, gave 37. In the first four the largest region missed it, with 455 ms to 2.8 s.

The small result files are in [scale/](scale), and [journal/scale.md](scale.md) tells what broke.

## The set-up

Each node had a virtual machine to itself, with 2 cores and 8 GiB, and the load had others. These machines are
slower than real ones. Their traffic passes through tunnels that take up to 0.8 of a leader's two cores, with a round trip of
1 to 2 ms and packets of up to 60,000 bytes. Processors differ by up to a factor of two, and some hosts withheld time. An fsync
takes under a millisecond unless the disk is capped. Unless a table shows more, each figure is from one run.

For the third run alone, 200 machines were not to be had. The ten largest regions still had five each. Each of the other thirty ran its
five nodes on one machine of 4 cores, with no network between them, so **their latencies are flattered**.
The load had ten machines of 8 cores in the third and fourth runs, and seven after.

## The whole network

200 nodes, 1.8 million accounts, and 60,000 payments a second for six minutes. [Regions](scale/regions.txt) range from
300,000 accounts and 10,000 a second down to 15,540 and 518. One payment in ten crosses. For each hundred there is also
one piece of mischief: an export that is at once cancelled, a deadline, a forgery, or an id used twice.

| Second | What happens |
|---|---|
| 0 | Every link is up |
| 30 | Network rules cut every region from every other |
| 41–80 | Each region's leader is killed. It returns after 20 s, as from a power cut. From the third run on, the nodes that led the ten largest regions at the start also lost their unsynced writes |
| 100, 140 | Each region loads a drive. Every harbour gets half of the drives once, a quarter twice, and a quarter never |
| 171–210 | Each region's leader is frozen for 10 s |
| 215, 250, 285 | Three satellite windows. In each, a region can reach four others, and relays carry for the rest |
| 241–280 | One more node of each region is killed, for 15 s |
| 320 | Every link is up again. The load ends at 360 |

Delay could be set only between sites, of which there could be eight. So the regions were dealt round five sites, with
600 ms and 2 Mbit/s between any two, and the load had a sixth. A window joins one region from each site, so all of its
links are slow. Before the cut and after the heal, a region also reaches the seven on its own site without delay. Its own cap of
2 Mbit/s for all peers together holds throughout. Relays start after 30 s, in place of ten minutes.

| | Seventh run, 46e767c | Sixth, 02d87d7 | Fourth, 0685cd0 | Third, 84a149b | Second, 118bb68 | First, 676c8f6 with the fix of f4f2b35 |
|---|---|---|---|---|---|---|
| Machines for the 200 nodes | 200 | 200 | 200 | 80 | 200 | 200 |
| The checker's verdict, with the cut noted from second 36 | [Passed](scale/network-7.json) | [Passed](scale/network-6.json) | [Passed](scale/network-4.json) | [Passed](scale/network-3.json) | [Passed](scale/network-2.json) | [Failed](scale/network-1-wrong-note.json) when told, wrongly, 40. [Passed](scale/network-1.json) when told 46 |
| Acknowledged | 21,383,029 | 21,384,918 | 21,383,512 | 21,384,138 | 21,383,629 | 21,363,598 |
| Never answered | 0 | 0 | 0 | 0 | 0 | 21,191, all in the largest region |
| Exports imported, refunded | 2,145,696 and 87,110 | 2,148,011 and 87,141 | 2,146,673 and 87,176 | 2,146,993 and 86,241 | 2,146,275 and 86,606 | 2,143,630 and 87,344 |
| Of those cancelled | 331 and 63,465 | 254 and 63,565 | 368 and 63,769 | 954 and 62,950 | 690 and 63,389 | 348 and 63,836 |
| Both, or neither | 0 | 0 | 0 | 0 | 0 | 0 |
| Balances less the supply | 0 | 0 | 0 | 0 | 0 | 0 |
| p99 of all payments | 49 ms | 28 ms | 101 ms | 788 ms | 452 ms | 431 ms |
| p99 in the largest region | 70 ms | 37 ms | **455 ms** | **1,619 ms** | **1,263 ms** | **2,810 ms**, with its load sent late |
| p99 in the worst of the rest | 53 ms | 25 ms | 136 ms | 123 ms | 193 ms | 194 ms |
| Most memory that a node was seen to hold | 1,447 MiB | 1,484 MiB | 1,500 MiB | 1,479 MiB | 1,022 MiB | 991 MiB |

The fifth run had the sixth's code and machines, and [passed](scale/network-5.json) with 39 ms in the largest region. But by a mistake in our script the
ten leaders that lost power were never started again, so it did not show them catching up, and we ran it again.

In the seventh a million exports were pending at the heal. That backlog was gone in 16 s, and all had settled 12 s after the load
ended. Relays took 42,000 parcels during the windows and 8,000 after. No node was seen to hold more than 8 MiB of them.

![Latency through the seventh run](scale/network.svg)

The largest region's leader used 0.7 of a core, and the tunnel and kernel 0.8 more. Eighty nodes came back under load. Leaders
[handed over](slow-leaders.md) 34 times for being slow, against 12 in the sixth run. So in the three largest regions the node that lost power no longer led, and
they lost a leader only once, to the freeze.

**The machines probably account for much of the difference between runs.** The small regions' medians were 4 ms in the sixth and 8 in the seventh, when hosts withheld up to 0.2 of a core from
the largest region's nodes. We did not run both commits on the same machines. In the sixth that region's p99 was over 150 ms in [four of its 360 seconds](scale/network-6-skerry.csv). Catching up was
[compared on the same machines](arrears.md), under denser faults: one cure took the p99 of a region like the largest from 208–406 ms to 36.

Here is the seventh run, worst first, in milliseconds. Every region's worst ten seconds are over 300 ms, since it takes
some 450 ms to replace a frozen leader.

| Region | Payments/s | p50 | p99 | Worst ten seconds' p99 | Longest gap | p99 in the sixth / fourth run |
|---|---|---|---|---|---|---|
| skerry | 9,999 | 21 | 70 | 525 | 441 | 37 / 455 |
| voe | 4,115 | 15 | 53 | 466 | 443 | 20 / 88 |
| holm | 5,692 | 13 | 46 | 420 | 448 | 25 / 136 |
| brae | 2,735 | 9 | 35 | 448 | 456 | 13 / 55 |
| ayre | 3,269 | 9 | 30 | 396 | 441 | 17 / 70 |
| calf | 2,364 | 10 | 30 | 417 | 458 | 10 / 46 |
| eid | 1,878 | 9 | 27 | 406 | 448 | 10 / 103 |
| dale | 2,089 | 9 | 25 | 459 | 446 | 10 / 45 |
| mousa | 1,079 | 9 | 25 | 384 | 440 | 9 / 29 |
| garth | 1,571 | 10 | 24 | 393 | 436 | 10 / 28 |
| sand | 836 | 8 | 24 | 375 | 444 | 9 / 33 |
| firth | 1,709 | 8 | 24 | 400 | 459 | 10 / 38 |
| yell | 710 | 9 | 23 | 366 | 450 | 9 / 42 |
| kame | 1,200 | 9 | 23 | 362 | 431 | 9 / 26 |
| egil | 619 | 10 | 23 | 382 | 460 | 10 / 42 |
| lunna | 1,136 | 9 | 23 | 388 | 441 | 12 / 39 |
| burra | 670 | 8 | 23 | 382 | 452 | 9 / 25 |
| hoy | 577 | 9 | 23 | 375 | 471 | 13 / 23 |
| geo | 590 | 8 | 23 | 347 | 410 | 10 / 38 |
| noss | 518 | 8 | 22 | 361 | 435 | 8 / 22 |
| hamar | 1,455 | 8 | 21 | 411 | 455 | 8 / 44 |
| vaila | 755 | 9 | 21 | 370 | 430 | 9 / 37 |
| inga | 564 | 8 | 21 | 387 | 456 | 9 / 51 |
| kirk | 552 | 8 | 21 | 352 | 438 | 8 / 30 |
| rona | 868 | 9 | 20 | 404 | 464 | 10 / 32 |
| cava | 652 | 9 | 20 | 392 | 461 | 12 / 27 |
| aith | 689 | 9 | 20 | 349 | 428 | 10 / 21 |
| quoy | 902 | 8 | 20 | 368 | 441 | 10 / 27 |
| unst | 780 | 8 | 20 | 370 | 440 | 13 / 28 |
| muckle | 529 | 7 | 19 | 367 | 439 | 9 / 51 |
| papa | 940 | 8 | 19 | 357 | 431 | 12 / 33 |
| taing | 807 | 8 | 19 | 382 | 461 | 9 / 36 |
| isbister | 1,358 | 8 | 19 | 366 | 439 | 10 / 51 |
| jura | 1,273 | 7 | 18 | 383 | 476 | 9 / 37 |
| fara | 604 | 7 | 18 | 366 | 441 | 10 / 28 |
| ness | 1,027 | 8 | 18 | 369 | 449 | 12 / 19 |
| wick | 731 | 8 | 18 | 367 | 447 | 8 / 27 |
| oxna | 982 | 8 | 18 | 382 | 448 | 10 / 34 |
| dunna | 635 | 8 | 17 | 346 | 427 | 9 / 29 |
| linga | 540 | 7 | 16 | 371 | 440 | 11 / 34 |

## How it grows

Each region has 45,000 accounts and makes 1,500 payments a second for a minute, over the same links, with no faults.
Every run kept every promise. The code and machines are the sixth run's, and the 10 and the 20 ran at the same time on different ones.
Cores and memory are a node's, and the mean of all.

| Regions | Payments/s | p50 | p99 | Worst region's p99 | Leader's cores | Follower's | Memory | Link, sent | An export is pending |
|---|---|---|---|---|---|---|---|---|---|
| 5 | 7,499 | 4.8 ms | 10 ms | 12 ms | 0.38 | 0.24 | 438 MiB | 20 kB/s | 1.2 s |
| 10 | 14,999 | 4.6 ms | 10 ms | 18 ms | 0.36 | 0.23 | 443 MiB | 20 kB/s | 1.8 s |
| 20 | 29,996 | 4.7 ms | 10 ms | 13 ms | 0.37 | 0.24 | 446 MiB | 20 kB/s | 3.1 s |
| 40 | 59,990 | 4.7 ms | 12 ms | 18 ms | 0.38 | 0.25 | 453 MiB | 24 kB/s | 5.8 s |

![Latency at 5, 10, 20 and 40 regions](scale/growth.svg)

A payment's cost in time, processor and memory is flat, and on the link nearly so. The last column is the pending exports over their rate.
One of the ten regions had an election that we did not cause. A first try with five could not settle and was not checked: one leader's
firewall was still shut from an earlier run. On [slower machines and older code](scale/growth-earlier.csv) p99 went from 31 to 43 ms, and the worst region's from 39 to 122.

### At 200 and 1,000 regions

This is arithmetic from the code's constants, for regions that all trade with each other. A link carries 250 kB/s.

| | 40 | 200 | 1,000 |
|---|---|---|---|
| A peer's turn for a checkpoint, at eight a second | 5 s | 25 s | 2 min |
| A statement, at about 130 bytes a peer | 5 kB | 26 kB | 130 kB |
| Sending it to every peer, at least every 15 minutes | 0.4% of the link | 2% | **58%** |
| Every region's latest statement, held by each node | 0.2 MB | 5 MB | 130 MB |
| Greeting every peer after an election, at about 6 kB each | 1 s | 5 s | **24 s** |
| Relayed cargo, if every source fills its quota | 2.4 GiB | 12 GiB | 62 GiB |
| The charter | 105 kB | 0.5 MB | 2.6 MB |

Those statements have no caps. Each cap, up to 128, adds its order: about 100 bytes, and 96 for each signature. With 40 regions and 39 caps, a statement that was 3.3 kB measured 14.7 kB with two
signatures on each, and 67 kB with sixteen. The first goes out at most every ten minutes. The second goes every fifteen, and takes 1.2% of the link.

At 200, the first thing that members notice is the wait: a payee elsewhere is credited after up to 25 s. More
checkpoints would cure that, at 2 kB each. Relay quotas must be lowered to fit the disk.

At 1,000, statements give way. Each grows with the peers and goes to every peer, so they take most of the link and pass
through every region's log. They would have to be cut up, with each peer sent only its own line under a Merkle root. Next
come the greetings, which would outlast their 15 s of patience when a window opens. Links would have to be opened only for
cargo. A local payment touches none of this.

## One region on five machines

All are at full size, and the checker passed every run that it saw. First, four sets of machines at 8c7949e:

| | Result | Worst ten seconds' p99, ms |
|---|---|---|
| `flood` | 30 million certificates in 32, 35, 47 and 30 s | 31, 33, 39, 33 |
| `flood`, all disks capped | 35, 35, 47 and 34 s | **66, 60, 76, 76** |
| `steady`, all disks capped | p99 8, 11, 18 and 7 ms | 12, 14, 23, 11 |

These machines' tunnels can make a leader look slow: it [handed over](slow-leaders.md) nine times in the twelve runs, and the
longest gap in any was 83 ms.

On capped disks that flood missed its 50 ms, because the log's syncs queued behind the store's flushes. Tables are now
[written at an even pace](slow-disks.md). Here are 8018991 and the same with that change, alternating on one set of slower machines:

| `flood`, all disks capped | Drain, s | Worst ten seconds' p99, ms |
|---|---|---|
| At 100 MiB/s, before | **64**, 58, **61** | **57**, 50, 46 |
| At 100 MiB/s, now | 55, 47, 47 | 38, 34, 35 |
| At 60 MiB/s, before | **70**, 55, **64** | **116**, **105**, **96** |
| At 60 MiB/s, now | 58, 55, 52 | **53**, 46, 47 |

The other cases are from 4234328, on slower machines. No node held more than 1.3 GiB.

| | Result | Worst ten seconds' p99, ms |
|---|---|---|
| `flood` | 30 million certificates in 60, 67 and 112 s | 41, 44, 52 |
| `flood`, two followers stopped for half of the time | 67, 52 and 57 s | 53, 36, 49 |
| `flood`, all disks capped | 83, 60 and 76 s | 52, 54, 52 |
| `flood`, one follower's disk at 20 MiB/s and 300 operations | 80, 111 and 135 s | 49, 79, 79 |
| `flood`, beside 10,000 payments a second | 96 s | 98 |
| `steady` | p50 10 ms, p99 37 ms | 42 |
| `steady`, two followers stopped for half of the time | p99 38 and 45 ms | 45, 75 |
| `steady`, all disks capped | p99 51, 34 and 36 ms | **487**, 36, 39 |
| `market` | Slowest burst 1.42 s. Gaps: leader killed 231 ms, frozen 450 ms, deaf 682 ms | |
| `market`, with a second kill in place of deafness, two runs | Slowest burst 0.93 s. Gaps: killed up to 85 ms, frozen up to 461 ms | |

The cap is 100 MiB/s and 4,000 operations a second, of which a synced write takes eight to ten. Followers were stopped for about 100 ms
at a time, as `drill flood --slow 2` does on one machine. Rows ran on different sets of machines, which differ by as much as most faults do:
[journal/pacing.md](pacing.md) compares like with like. At 2073ac3, on others again, `flood` took 56 s with a worst window of 29 ms,
and `steady` had a p99 of 18 ms. The leader then sent 170 Mbit/s, so a gigabit network is enough, and one of 100 Mbit/s would be the limit.

- In the three floods that took over 100 s, the leader's host withheld a tenth of its time. A slow leader slows everything. It now
  [hands over](slow-leaders.md) if it is clearly slower than most, but whether these were was not measured.
- The 487 ms is one election that nothing of ours provoked. The leader gave up after a silence, whose cause we did not find.
- In the first `market` the load itself left 200 ms late at p99.
- Five more runs, three of `market` and two of `steady`, were given too little time to read everything back, and do not count.

**Power cuts.** Five such regions traded at 4,000 a second each, two of them on capped disks. A cut drops every write that was not
synced. Two regions lost their leader, and two lost the leader and a follower. Then all 25 machines lost power at once, and were
started again: the longest that any region went without a decision was 2.3 s. Then one machine was destroyed. An empty one with its keys was
ready 4.6 s after it started. The checker found all 2,574,175 acknowledged payments, none unanswered, and the supply exact.

![Latency through the power cuts](scale/power.svg)

The same faults were [repeated](scale/power-later.json) at 69d8ab4 on four regions, all on capped disks. The checker found all 3,167,731 payments and the supply exact. The
longest wait was 3.3 s. The empty machine took 40 s to be ready, which led to [a change](arrears.md).

[Last](scale/power-last.json), at 46e767c, one region made 6,000 payments a second on capped disks. Each machine lost power in turn, then two pairs, then all five, and then one
was destroyed and replaced. The checker found all 1,941,519 acknowledged payments and the supply exact. The empty machine, whose disk was not capped, was ready in 22 s.
After the cut of all five nothing was decided for **6.2 s**, and 19,095 payments were never sent, since the load keeps at most 20,000 waiting. Restarts took longer as the run went on, from 2 s to 7.
A start then read up to 256 MiB of log, and [no longer does](cold-start.md).

## Phones, age and silent power cuts

Those after the first are of later code than all of the above, on slower machines: a round trip took 3 ms or more, and hosts withheld up to 0.45 of a core. On one set,
the plain `flood` took 89 s with a worst window of 53 ms at a737a98, before phones were tuned for, and 80 s with 77 ms at e2c19f5. Each row is one run.

### The flood with phones

Five virtual machines of four cores, each with its node held to two, and marks on a second device. No backup followed. Five machines of eight cores made the load, [in parts](#repeating-it).
A round trip took 2 ms, through a tunnel that uses the machines' other cores. Processors differ by up to a factor of two between machines. Each row is one run, of 62406b2a.

| 4,000 phones a second, and 30 million certificates | Unanswered | Median, ms | Worst window, ms | Tills' worst window, ms | Drain, s |
|---|---|---|---|---|---|
| All five nodes up | 0 | 70 | 246 | 167 | 105 |
| The leader and a follower cut off for a minute | **162,924** of 735,590 | 177 | Never answered | Never answered | 182 |

**With two nodes down the region collapsed.** For 25 s the median stayed under 160 ms and p99 was 0.4 to 3.7 s. Then most phones went unanswered, until about 45 s after the two had returned.
The promise about reads broke. None about money did, and the supply was exact. The load itself fell behind once the collapse had begun.

### A hundred million payments

`aged --payments 100000000` at 18346c3, on two cores, with disks capped at 100 MiB/s and 4,000 operations a second. It kept every promise, and no node was seen to hold over 1.6 GiB.

| | Measured | Aim |
|---|---|---|
| The last ten million's rate, against the first's | **0.73**: 65,000 a second against 89,000. Two fills on four cores gave 0.70 and, at 87f2b0d, 0.81 | 0.8 |
| An emptied node votes again, though the leader and it are both killed meanwhile | 58 s | 60 s |
| It holds all 16 GB again | 835 s | |
| Payments' worst window meanwhile | **475 ms**. Six seconds had a p99 over 150 ms, and over the whole 22 minutes it was 47 | 100 ms |
| All five start cold, until p99 is under 300 ms | **39 s**, and 45 s in a repeat. With no cap on operations, 13, 12 and 10 s | 10 s |

The repeats were timed and not checked. These nodes were killed and lost their page caches, but kept their unsynced writes.
[The journal](scale.md#a-cold-start-waits-for-small-reads) says where the 39 s went.

Today a start with 100 million ids and 300,000 accounts reads about 310 MiB in long runs, and then 13 to 28 MiB in small pieces. Neither grows much further with history. That is from
[one run on one machine](cold-start.md), which counted reads. The time on capped disks has not been measured again. Beyond a few hundred million payments, each id that is not a rising UUID of version 7 costs a read on every node.

### Seven hundred million, through one store

A tool that put payments through one node's ledger and store (`cmd/age` at c5d6ef8, since removed) ran on one machine of 8 cores, with a disk that was not capped. **It was stopped at 700 million, after 75 minutes, so a billion has not been run.**
Each column is the 25 million before it, and [all 28](scale/age.csv) are kept. It was killed after 175 million and went on at e2c19f5, whose [one arena](ids.md#against-age) took back the memory that
18346c3 had been gaining.

| Millions held | 25 | 100 | 200 | 300 | 400 | 500 | 600 | 700 |
|---|---|---|---|---|---|---|---|---|
| Processor, µs a payment | 6.4 | 10.7 | 10.4 | 12.8 | 12.4 | 12.7 | 10.1 | 17.2 |
| Bytes written a payment | 281 | 317 | 334 | 372 | 400 | 424 | 453 | 487 |
| Peak memory, MiB | 655 | 1,013 | 699 | 733 | 757 | 747 | 761 | 723 |
| Restart, s | 1.6 | 1.9 | 1.8 | 2.0 | 2.3 | 1.8 | 1.7 | 2.8 |
| Ids on disk, MiB | 448 | 1,686 | 3,306 | 4,927 | 6,641 | 8,287 | 9,785 | 11,412 |
| Other hot state, MiB | 110 | 205 | 201 | 218 | 232 | 223 | 202 | 231 |

Since that run, each till's sale adds [29 bytes](bugs/home-and-a-purse-abroad-both-paid-a-till-at-home.md) to the other hot state.

![The cost of a payment against age](scale/age.svg)

Memory and restarts are flat, and writing grows as merging says it should. From 200 million on the processor's time wandered between 10 and 14 µs, but the last two stages took 15 and 17. We do not
know whether that was age or the host. At the end it was killed again. The oldest 100,000 were retried and got their first receipts, 100,000 more from all ages were known for retries, and the histories had two lines for each payment.

### A leader loses its power

The leader fell silent at a chosen moment, with no connection reset, and then lost its unsynced writes and its mark. It had two cores. Every run kept every promise.

| | Commit | Longest gap | | Other elections |
|---|---|---|---|---|
| `market`, cut in two bursts | 18346c3 | 66 and 66 ms | Those bursts took 1.14 and 0.71 s, with some of the load sent late | 0 |
| | e2c19f5 | 50 and 42 ms | 0.73 and 0.80 s | 0 |
| `flood`, cut twice | 18346c3 | 87 ms | Worst window 101 ms, drain 107 s | 2 |
| | 87f2b0d | 87 ms | 75 ms, 87 s | 1 |
| `flood`, two followers cut in turn | 87f2b0d | 43 ms | 52 ms, 79 s | 4 |

Each of those other elections was a leader handing over for being slow. [On full machines that is common](scale.md#leaders-hand-over-among-equals).

## On one machine

    go run ./cmd/drill network --scale 0.1 --rate 2000 --for 48s
    go run ./cmd/drill network --scale 0.01 --rate 400 --for 48s --rest 16m

The first ran 200 processes on 16 cores and kept every promise, with at most 122 MiB a node. The machine was very busy with
other work, so its p99 of 705 ms says little. In the second, from eight to sixteen minutes after the last payment, a region sent
975 bytes a second to its 39 peers together, which is 0.4% of its link. No node used more than 0.02 of a core.

Those were of older code. At 56667c9 the first command once [failed to settle](unsettled.md). The drill holds some 17,000 files open
for its proxies, so `ulimit -Hn` should be 20,000 or more.

## Repeating it

[The manual](../internal/lab/drill/README.md#on-many-machines) has the commands.

## What was not run

- Nothing ran on real hardware, or with ordinary 1,500-byte packets, or with loss on the satellite links.
- The split lasted under five minutes, and not weeks. `flood` stands in for a long one's backlog, in one region.
- On 200 machines nodes were only killed and frozen. Unsynced writes were dropped in the smaller runs, and by ten nodes in each run from the third on.
- Whole histories were compared for about a quarter of the accounts. The rest were held to their exact final balance and number of lines.
- The largest region never had more than two cores a node. No two commits ran the whole network on the same machines.
- The floods beside slow followers, one slow disk or 10,000 payments a second were not repeated on five machines with the last code. Nor was the whole network, which has never run there with phones.
