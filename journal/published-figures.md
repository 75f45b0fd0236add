# The published figures, commit by commit

[docs/performance.md](../docs/performance.md) has the release's figures. This entry has the runs behind those, and the figures that they replaced.
Each section was measured on machines of its own, so compare only within one.

## The runs of b6d1f66b and 47ef32a3

Each set had a fresh 32-core AMD EPYC, with `--lines 0` and no warm-up. None is left out, and every run of the first set kept every promise and answered everybody. All of that set had `--phones`, and were of b6d1f66b. They were not in turn with older code.

| Drill | Seed | Wait, ms | Drain, s | Withheld, core-s |
|---|---|---|---|---|
| `flood --down 2` | 894363261380 | 258 | 158 | 2 |
| | 445165859112 | 210 | 154 | 6 |
| | 295227158072 | 218 | 157 | 2 |
| `flood --days 2 --down 2 --down-for 15s --mtu 1500` | 432811266427 | 221 | 32 | 1 |
| `flood --days 2 --down 2 --down-for 20s --steal 0.2 --node-cores 3` | 781970410503 | 489 | 35 | 1 |
| `flood --days 3 --old`, from 0.4 | 408019359611 | 1,054 | 53 | 1 |
| The same, from the same program | 319470761261 | 157 | 51 | 1 |
| `flood --days 3 --fail kill` | 564649878901 | 183 | 39 | 1 |
| `pause` | 694863664810 | 162 | 33 | 0 |
| `mute` | 697291265673 | 159 | 37 | 1 |
| `deaf` | 780499350757 | 178 | 29 | 0 |
| `cpu` | 587436857876 | 239 | 36 | 2 |
| `disk` | 916226918990 | 102 | 28 | 1 |
| `network` | 824286625782 | 182 | 27 | 1 |
| `flood --days 3 --steal 0.2` | 570070996531 | 189 | 21 | 1 |
| `market`: calm 0.92 s, killed 2.43, paused 1.53, deaf 1.43, mute 1.89 | 683638621850 | | | 2 |
| `steady --freeze 5 --stall 10s --for 32s`: 1.5 s, and 11.8 | 303332008231 | | | 1 |
| `overload --scale 0.5 --node-cores 1 --rate 4000`: 0.63, and 16.9 s | 771477636252 | 642 | | 1 |

The second set is `flood --phones` at 47ef32a3, in turn with bc2626da, which has [low threads](low-threads.md). Each run that ended kept every promise, and each such flood answered everybody.

| Commit | Seed | Wait, ms | Tills', ms | Drain, s | Memory, MiB | Withheld, core-s |
|---|---|---|---|---|---|---|
| 47ef32a3 | 308937676679 | Stopped by our limit of 300 s, while reading back. With the `peak` after it, its cores waited 1,384 s for the host | | | | |
| bc2626da | 360007047483 | 100 | 65 | 49 | 1,319 | 1 |
| 47ef32a3 | 65189871559 | 124 | 76 | 81 | 1,332 | 16 |
| bc2626da | 47356272976 | 112 | 67 | 55 | 1,326 | 0 |
| 47ef32a3 | 914282384642 | 104 | 64 | 57 | 1,300 | 0 |
| bc2626da | 829372382136 | 115 | 76 | 65 | 1,350 | 1 |

A `peak` of twenty seconds followed each flood of 47ef32a3.

| Flags | Seed | Paid a second | p99, ms | Unanswered | Withheld, core-s |
|---|---|---|---|---|---|
| `--phones --rate 9000` | 156217438709 | 7,077 | Never | 35,287 | 69 |
| `--rate 60000` | 209110767212 | 59,815 | 512 | 0 | 7 |
| `--batch 256 --rate 100000` | 897302316723 | 95,283 | Never | 26,112 | 0 |

Release 0.4 had held 60,000 at 84 ms, on another machine. They were not run in turn, so we cannot say whether that is a loss.

## The runs of release 0.4

[The manual](../docs/performance.md) has the method. Each machine is a fresh 32-core AMD EPYC, which had 50 GiB of its memory touched first. Runs are in order, with no warm-up, and none is left out. All have `--lines 0`.
Each commit ran its own drill. Unless its row says otherwise, a run kept every promise, and left no payment or read unanswered.

*Withheld* is in core-seconds: while payments were timed, and in brackets over the whole run. The older drills give only the second. *Late* is the load's own lateness at p99. Waits are in ms.

| Machine | Commit | Drill | Seed | Withheld | Late | Median, p99, worst window | Drain, s | MiB | Also |
|---|---|---|---|---|---|---|---|---|---|
| A | 82d4b407 | `flood` | 909295309937 | (5) | 1.4 | 15, 39, 43 | 34.9 | 948 | |
| A | 29e335b0 | `flood` | 887083457482 | 0 (0) | 1.8 | 15, 37, 40 | 26.3 | 910 | |
| A | 82d4b407 | `flood` | 511557140555 | (12) | 2.6 | 16, 42, 55 | 34.0 | 913 | |
| A | 29e335b0 | `flood` | 244632053174 | 1 (7) | 1.6 | 16, 41, 47 | 28.6 | 979 | |
| A | 82d4b407 | `flood` | 996520952156 | (6) | 1.4 | 15, 37, 44 | 33.7 | 936 | |
| A | 29e335b0 | `flood` | 217153854789 | 1 (5) | 1.6 | 16, 36, 38 | 29.1 | 903 | |
| B | b676c36c | `peak --rate 60000` | 744163974701 | (379) | | | | | Stopped after 55 s, and the machine given up |
| C | d1332de5 | `flood --phones` | 948217276131 | 2 (2) | 3.4 | 43, 92, 116 | 82.4 | 1,249 | Tills 66; 1.73 ms a payment |
| C | 82d4b407 | `flood --phones` | 304247053816 | (2) | 3.3 | 53, 161, 181 | 105.2 | 1,468 | Tills 101; 1.95 ms |
| C | d1332de5 | `flood --phones` | 186675137055 | 1 (1) | 3.3 | 40, 86, 109 | 68.3 | 1,277 | Tills 63; 1.75 ms |
| C | 82d4b407 | `flood --phones` | 119091886894 | (39) | 3.6 | 51, 169, 451 | 91.5 | 1,487 | Tills 108; 1.92 ms |
| C | d1332de5 | `flood --phones` | 493607986550 | 3 (4) | 3.3 | 43, 94, 105 | 86.3 | 1,280 | Tills 64; 1.75 ms |
| C | 82d4b407 | `flood --phones` | 526406793703 | (2) | 3.3 | 54, 183, 229 | 100.5 | 1,467 | Tills 119; 2.01 ms |
| C | d1332de5 | `flood --phones --down 2` | 197301284086 | 2 (2) | 3.3 | 48, 225, 1,822 | 150.0 | 1,440 | Tills 198; caught up in 31 s |
| C | d1332de5 | `flood --phones --down 2 --down-for 20s --days 6` | 189555795870 | 1 (1) | 3.4 | 49, 235, 271 | 49.0 | 1,398 | Tills 219; caught up in 11 s |
| D | d1332de5 | `peak --phones --rate 8000` | 366903799411 | 218 (270) | 21.9 | 105, never, never | | 1,412 | **Not held.** 6,853 paid a second; 66,224 payments and 65,834 reads unanswered |
| D | d1332de5 | `steady --phones --for 30s` | 893391773850 | 6 (8) | 3.6 | 35, 67, 72 | | 1,097 | 1.15 ms a payment |
| D | d1332de5 | `flood --phones --steal 0.2 --days 4` | 195335807550 | 2 (2) | 3.2 | 71, 182, 218 | 39.9 | 1,251 | Tills 144 |
| D | d1332de5 | `steady --phones --freeze 5 --stall 10s --for 32s` | 478476616410 | 6 (6) | 3.9 | 92, 11,523, 11,609 | | 1,181 | Recovery 1.5 s; the stalled answered in 13.9 |
| D | d1332de5 | `peak --rate 60000` | 778484975915 | 1 (1) | 5.7 | 43, 84, 93 | | 1,158 | Held; 59,953 paid a second |
| D | d1332de5 | `peak --batch 256 --rate 100000` | 668067345104 | 1 (1) | 2.9 | 97, 1,022, never | | 1,385 | **Not held.** 99,343 paid a second; 35,328 unanswered, the worst from 4 to 10 s |
| D | d1332de5 | `flood --phones --days 3 --old`, from 82d4b407 | 945859092670 | 11 (12) | 3.2 | 78, 9,087, 15,985 | 49.0 | 1,403 | **9 payments and 41 reads unanswered.** Most seconds from 14 to 38 s had a p99 over 6 s |
| D | d1332de5 | `market --phones` | 817133577736 | 4 (5) | 30.5 | 175, 632, 679 | | 1,197 | Slowest burst 1.79 s; gaps of 67 to 77 ms |
| D | d1332de5 | `flood --phones --rate 7000 --days 4` | 286901848999 | 1 (1) | 3.2 | 46, 109, 125 | 52.2 | 1,369 | Tills 73 |
| D | d1332de5 | `flood --phones --days 4 --fail deaf` | 821198322894 | 0 (13) | 3.1 | 42, 173, 181 | 30.2 | 1,382 | Tills 138 |
| D | d1332de5 | `flood --phones --days 4 --fail kill` | 655116208692 | (302) | | | 61.7 | | Stopped before its check, and the machine given up |
| E | d1332de5 | `peak --phones --rate 8000` | 448365046739 | 3 (3) | 3.0 | 47, 114, 134 | | 1,423 | Held; 7,971 paid a second; tills 70; 0.99 ms a payment |

Machine A then ran `bench/nginx.sh` at 29e335b0, with conda-forge's nginx 1.31.1 and nothing withheld. Its three rounds gave nginx 697, 638 and 646 µs, and our server 608, 498 and 512.

After machine B, each machine first spun all its cores for four seconds, and was given up if the host withheld over an eighth of that. The first to be tried lost half. **So these figures are of quiet hosts, by choice.**

The three floods of d1332de5 had `--where`, and a script that read every node's metrics each second. Those of 82d4b407 had neither. None had [the spike](where-the-time-goes.md#the-spike-after-a-minute): their worst seconds had a p99 of 147, 137 and 137 ms.
Their drains differ by 18 s on one quiet machine, and we do not know why.

**With two nodes down, the whole flood missed in one spot.** No second's p99 passed 273 ms, except between 72 and 76 s, where it reached 8,640. That is about when the two nodes boot. The run was not sampled, and the short one showed nothing at their return.

Machine D ran `bench/postgres/run.sh` after the flood at 7,000 a second, with PostgreSQL 15 and nothing withheld. Each run lasts four seconds, and its balances added up.
With 32 and 64 clients it made 6,658 and 6,801 payments a second, at a p99 of 9 and 28 ms. With one and two importers it took 49,469 and 66,257 imports a second, beside 3,778 and 3,870 payments at 116 and 119 ms. Alone it imported 149,334.

Time ran out before `make bench-postgres` as a whole, the flood of 78f19c6, `overload`, five kinds of `--fail`, `--days 90` and any repeats. A peak was offered its target with `--rate`, and not searched for.

On a 32-core Xeon, 0b17f574 then ran [the comparison with PostgreSQL](postgres.md#at-release-04), [a second flood with two down](bugs/two-silent-nodes-on-a-busy-host-keep-members-waiting.md), and `peak --batch 256 --from 100000 --for 30s`.
That had seed 792494036249, and 12 core-seconds withheld. It left some unanswered at 100,000, 90,000, 81,000 and 72,900 a second, and held 65,610 with a p99 of 233 ms. We did not trace why it is so far below the EPYC's.

## The runs of fac72900

go run ./cmd/drill flood --phones --lines 0

Each payment comes from a phone on a new connection, and 5,000 tills watch. The settings are the defaults, so `own_handshake` is off.

| | Target | fac72900 | 82d4b407 |
|---|---|---|---|
| Scan to receipt, p99 in the worst ten seconds, ms | 100, and always under 300 | **133**, **119**, **118** | **227**, **232**, **196** |
| The same over the whole flood, ms | | 115, 102, 107 | 192, 201, 165 |
| Its median, ms | | 47, 45, 46 | 57, 60, 51 |
| Tap to the till's "Paid", p99 in the worst ten seconds, ms | 100 | 84, 76, 77 | **118**, **115**, **118** |
| Time to import, s | 55 | **90**, **84**, **88** | **113**, **116**, **93** |
| Processor for a payment, tills and imports included, ms | | 1.70, 1.67, 1.68 | 2.05, 2.06, 1.95 |
| A node's memory, MiB | 2,048 | 1,385, 1,403, 1,470 | 1,472, 1,468, 1,488 |
| Withheld | | 3, 1, 3 | 9, 13, 1 |

Two things tilt the comparison. Today's drill draws account numbers at random, as real regions do, and that of 82d4b407 counts them from one, which favours the earlier release.
But the host disturbed that release's first two runs. In the third pair, the import was under 5 s shorter.

These are its six runs, in order, on one 32-core AMD EPYC machine that had 40 GiB of its memory touched first.
Each commit ran its own drill, with no warm-up. No run had an election, and none was left out.

| Commit | Seed | The load's own lateness at p99, ms | The backup's lag at p99, ms | Cores that a node used, of two |
|---|---|---|---|---|
| 82d4b407 | 819016477835 | 3.3 | 225 | 1.54 to 1.65 |
| fac72900 | 56089769646 | 3.5 | 181 | 1.23 to 1.42 |
| 82d4b407 | 987344402634 | 3.4 | 244 | 1.55 to 1.66 |
| fac72900 | 266485770965 | 3.4 | 194 | 1.22 to 1.41 |
| 82d4b407 | 805960152907 | 3.3 | 208 | 1.43 to 1.57 |
| fac72900 | 462032624601 | 3.4 | 180 | 1.23 to 1.39 |

*Withheld* is the steal time in `/proc/stat` over a whole run, its set-up and check included, since the earlier drill does not report it.
The drill of fac72900 draws account numbers, and the earlier one does not. That favours 82d4b407, whose [imports cost more](imports-by-column.md) on drawn numbers.

**The members' wait and the import both miss their targets,** though the nodes had about a third of their cores to spare. In all six runs the first two fifths of the drive took over half of the import.
We traced no run. The likely limit is [the pacer](yielding.md#the-constants), whose constants had not been run at full size before.

### What was last known at fac72900

The last known figures are of other commits, and most are from one or two short or scaled-down runs. A target needs three at full size, so none counts as met.
† marks a run from which the host withheld over 20 core-seconds.

| Drill | Target | Last known | Commit |
|---|---|---|---|
| `flood --phones` | As above | [**258 ms**, tills **143 ms**, and **91 s**](where-the-time-goes.md#at-974c922c). Four slow seconds are untraced | 974c922c |
| `flood --phones --down 2` | Under 300 ms in every window; 150 s | [**309 ms**](one-handshake.md#the-last-runs), with `--down-for 20s --days 6`. No whole flood was timed | Before f32dca04 |
| `flood --phones --fail KIND` | Under 300 ms, for every kind | [141† to **1,709† ms**](one-handshake.md#each-kind-of-failure), with `--days 4`. Three kinds of six missed | Before f32dca04 |
| `steady --phones --freeze 5 --stall 10s` | Recovery in 3 s; all answered in 15 s | [1.4 and 11.6 s](one-handshake.md#the-last-runs). An earlier run† **broke the promise about reads** | Before f32dca04 |
| `market --phones` | 1.5 s for each burst | [**3.36 s**†](one-handshake.md#the-last-runs) | Before f32dca04 |
| `overload --phones`, at half scale | Goodput of 80% of the peak; reads answered; recovery in 3 s | [81% and **20 s**†](one-handshake.md#the-last-runs). Two earlier runs† **broke the promise about reads** | Before f32dca04 |
| `peak --phones` | 8,000 a second, under 300 ms | [p99 of 209 and 140 ms](front-at-its-limit.md#every-run) at that rate | Before 1b317f92 |
| `flood --phones --steal 0.2` | Under 300 ms | No whole flood was timed. With `--down 2` too, [**11.6 s**](one-handshake.md#what-stands-in-the-way), and four went unanswered | Before f32dca04 |
| `flood --phones --rate 7000` | 300 ms; 180 s | [156 ms, and **240 s** by scaling up four days](where-the-time-goes.md), in a run that was not checked | Before a020b533 |
| `steady --phones` | 1.0 ms of processor for a payment | [**1.19 ms**](front-at-its-limit.md#every-run) | Before 1b317f92 |
| `flood`, with the Go client | 20 s | [**30.2 s**](where-the-time-goes.md), in a run that was not checked | 9bd19451 |
| `peak` | 60,000 a second | [p99 of 103 ms](front-at-its-limit.md#every-run) at that rate | Before 1b317f92 |
| `peak --batch 256` | 100,000 a second | [**96,400** paid](front-at-its-limit.md#every-run), with some unanswered | Before 1b317f92 |
| `aged --payments 100000000`, on capped disks | A blackout of 10 s | [**39 s**](scale-runs.md#a-hundred-million-payments), before starts were made cheaper | Before 82d4b407 |

## What the fixes of 0.3.0 cost

Each row had one machine, on which 5bbbacc2 ran first and then in turn. No memory was touched beforehand, and the first pair of floods was the slowest.

| Drill | Seeds of 5bbbacc2 | Commit, and its seeds |
|---|---|---|
| `flood --phones --lines 100000` | 745398114731, 789776348729, 540686060120 | 2cc492d9: 367248602498, 981570095413, 54280348659 |
| The same, on another machine | 348714817485, 341216582223, 624942283516 | 950f2ead: 635639267248, 417996030964, 620277846836 |
| `steady` | 359871471456, 868859650004, 992495249967 | 1a26dbce: 732479069275, 930093746932, 957599579001 |

go run ./cmd/drill steady

The Go client keeps a few connections open, and makes 4,000 payments a second for a minute.

| | 1a26dbce | 5bbbacc2 |
|---|---|---|
| A payment's median wait, ms | 12.4, 12.1, 12.5 | 12.3, 11.7, 11.7 |
| p99 in the worst ten seconds, ms | 25, 23, 28 | 29, 23, 22 |
| Withheld | 1, 1, 1 | 2, 2, 0 |

[A later section](#the-runs-of-4e1fa479) has the floods of 950f2ead. Those of 2cc492d9 were faster, and we did not trace which of the fixes between them costs the time:

| | Target | 2cc492d9 | 5bbbacc2 |
|---|---|---|---|
| Scan to receipt, p99 in the worst ten seconds, ms | 100, and always under 300 | **198**, **188**, **184** | 265, 218, 209 |
| The same over the whole flood, ms | | 176, 166, 161 | 210, 176, 166 |
| Its median, ms | | 58, 51, 50 | 53, 49, 47 |
| Tap to the till's "Paid", p99 in the worst ten seconds, ms | 100 | **121**, **107**, **105** | 163, 156, 104 |
| Time to import, s | 90 | **129**, **101**, **102** | 126, 104, 95 |
| A node's memory, MiB | 2,048 | 1,485, 1,453, 1,486 | 1,473, 1,478, 1,485 |
| Withheld | | 70, 5, 2 | 18, 8, 2 |

In these floods a payment cost the nodes 1.98, 1.96 and 1.91 ms, against 1.98, 1.96 and 1.93. Each flood of 2cc492d9 had one election, and those of 5bbbacc2 had 0, 1 and 0.
The drill's traders have no purses, so it missed [what the meaning of lines cost those who have](bugs/sales-waited-behind-a-flood-if-the-trader-had-a-purse.md).

## The runs of 4ed9dd52

One machine had 24 GiB of its memory touched, and a minute of `flood --phones --days 7` that was stopped without a figure. Then 4ed9dd52 ran with seed 810648192924, and e1dfa224 with 118925214194.

**The 81 to 100 ms of [short floods](tail.md) did not hold at full length,** though the host withheld only one core-second. We did not trace the run, so we do not know why.
Beside the flood a payment cost the nodes 1.90 ms, against 2.02 at e1dfa224.

A second machine then ran these, in this order. All have `--lines 100000`.

| Version | Drill | Seed | Unanswered | Worst window, ms | Import, s | Withheld |
|---|---|---|---|---|---|---|
| 4ed9dd52 | `flood` | 204842189934 | 0 | 41 | 25.9 | 0 |
| e1dfa224 | `flood` | 762625816239 | 0 | 161 | 52.2 | 11 |
| 4ed9dd52 | `overload --phones --scale 0.5 --rate 6000 --for 27s`, which recovered in 9.8 s | 944431796565 | 0 | 15,435 | | 5 |
| 4ed9dd52 | `flood --phones --down 2` | 355541589009 | 0, and 3 reads | 5,673 | 206 | 221 |
| 4ed9dd52 | `flood --phones`, stopped at 280 s with no verdict | Not kept | | | | 1,102 |
| e1dfa224 | `flood --phones`, which broke `reads` | 505594408320 | 5,773 | Never | 251 | 3 |
| 4ed9dd52 | `flood --phones` | 753464305333 | 0 | 181 | 119 | 19 |
| e1dfa224 | `flood --phones`, stopped at 310 s with no verdict | 920239248068 | | | | 182 |

## The runs of 3f841d93

All had one machine, in this order, after 24 GiB of its memory had been touched.

| Run | Commit | Seed |
|---|---|---|
| `flood --phones` | e1dfa224 | 843714299263 |
| | 3f841d93 | 511625947510 |
| | e1dfa224 | 352745549393 |
| | 3f841d93 | 949131508912 |
| With `--down 2` | 3f841d93 | 52329654727 |
| `flood --phones` | 3f841d93 | Not recorded. Our time limit stopped it while it read everything back |

The flood with the worst window held an election, and dropped one till's feed. The host disturbed it, but we did not trace it, so that may not be the cause.
**These runs do not show that [the pauses](member-wait.md) shorten the worst window.** 733e4b54 had none and did as well or better, but on another machine. The two were not run in turn.
Beside the flood a payment cost the nodes 2.02 and 2.06 ms, against 2.11 and 2.12 at e1dfa224. With two down, 2,868 feeds were dropped, and as many reads as payments went unanswered.

### The flood, with phones

    go run ./cmd/drill flood --phones --lines 100000

Each payment comes from a phone on a new connection, and 5,000 tills watch. All four runs in the table kept every promise, and left nobody unanswered.

| | Target | Measured | Previous release |
|---|---|---|---|
| Scan to receipt, p99 in the worst ten seconds, ms | 100, and always under 300 | **223**, **614** | 264, 475 |
| The same over the whole flood, ms | | 145, 204 | 174, 223 |
| Its median, ms | | 48, 53 | 37, 37 |
| Tap to the till's "Paid", p99 in the worst ten seconds, ms | 100 | 94, **169** | Not reported |
| Time to import, s | 90 | 86, **104** | 197, 193 |
| A node's memory, MiB | 2,048 | 1,468, 1,487 | 1,373, 1,388 |
| Elections | | 0, 1 | 1, 2 |
| Withheld | | 10, 55 | 19, 31 |

A third run took **105 s** to import, with 113 withheld. We ran out of time and stopped it before its check, so it has no verdict and no waits.

The import takes about half as long as in the previous release, and the median member waits 11 to 16 ms longer meanwhile. The worst ten seconds are no better.

### With two nodes down

    go run ./cmd/drill flood --phones --lines 100000 --down 2

The leader and a follower lose power early in the flood, and return after a minute. The one run kept every promise.

| | Target | Measured |
|---|---|---|
| Payments unanswered | 0 | **945** |
| Sales that never reached their till | 0 | **460** |
| Scan to receipt, p99 in the worst ten seconds | 300 ms | **Never answered** |
| The same over the whole flood, and its median, ms | | 5,305 and 62 |
| Time to import, s | 300 | 203 |
| Time for the two to catch up, s | | 65 |
| A node's memory, MiB | 2,048 | 1,492 |
| Withheld | | 9 |

[Five separate, slower machines](scale.md#two-down-with-a-last-resort) left far more unanswered.

### What was last known at 3f841d93

The last known figures are of earlier code, and most are from one short or scaled-down run. None shows its target met.

| Drill | Target | Last known |
|---|---|---|
| `flood`, with the Go client and no memos | 20 s; 25 ms in the worst ten seconds | [**25.8 s; 39 ms**](small-savings.md#all-together) |
| `steady --phones` | 1.0 ms of the nodes' processor time for a payment | [**1.39 to 1.49 ms**](#phones-alone-and-the-flood-with-the-go-client), in disturbed runs |
| `flood --phones --fail KIND` | Under 300 ms; 150 s | **513 ms** with `pause` |
| `steady --phones --freeze 5 --stall 10s` | Recovery in 3 s; the stalled answered in 15 s | [**12.2 s; 21 s**](backlog.md#the-whole-runs), with nobody unanswered |
| `overload --phones` | Recovery in 3 s | [**19.1 s**](backlog.md#fewer-refusals), with 6 unanswered and a promise broken |
| `market --phones` | 1.5 s for each burst | [**2.7 s**](backlog.md#the-market) |
| `peak --phones` | 8,000 a second | [**Not held**](poller.md) |
| `peak` | 60,000 a second | [**48,700** paid](small-savings.md#the-drill-had-too-few-connections) of 60,000 offered |
| `peak --batch 256` | 170,000 a second | [**91,000** paid](small-savings.md#all-together) of 100,000 offered, in a disturbed run with some unanswered |
| `aged --payments 100000000`, on capped disks | A blackout of 10 s | [6 to 7 s](scale.md#the-cold-start-again), in a run that does not count: each start met half of its true backlog |

## The runs of 733e4b54

The method is [the manual's](../docs/performance.md#method), and the previous release is e1dfa224. Every run of 733e4b54 kept every promise, and left nobody unanswered.

### The flood, with phones

    go run ./cmd/drill flood --phones --lines 100000

Each payment comes from a phone on a new connection, and 5,000 tills watch. The previous release ran twice.

| | Target | Measured | Previous release |
|---|---|---|---|
| Scan to receipt, p99 in the worst ten seconds, ms | 100, and always under 300 | **232**, **202**, **197** | 291, 242 |
| The same over the whole flood, ms | | 186, 158, 165 | 158, 138 |
| Its median, ms | | 52, 44, 46 | 31, 30 |
| Tap to the till's "Paid", p99 in the worst ten seconds, ms | 100 | **123**, **103**, **116** | Not reported |
| Time to import, s | 90 | **108**, 85, **92** | 188, 181 |
| A node's memory, MiB | 2,048 | 1,470, 1,491, 1,465 | 1,382, 1,389 |
| Withheld | | 66, 1, 1 | 5, 3 |

The import takes about half as long as in the previous release, and the median member waits half as long again meanwhile.

### Phones alone, and the flood with the Go client

    go run ./cmd/drill flood --lines 0
    go run ./cmd/drill steady --phones --for 20s --lines 0

**All of these runs were disturbed, and the previous release's more,** so they overstate any gain. The Go client keeps a few connections open, and its flood has no memos.
Each `steady` was set up while the flood before it was being checked, and the last row is of both together.

| | | Target | Measured | Previous release |
|---|---|---|---|---|
| `flood` | Time to import, s | 20 | **46**, **40**, **37** | 65, 49, 57 |
| | p99 in the worst ten seconds, ms | 25 | **76**, **54**, **46** | 333, 35, 36 |
| `steady --phones` | The nodes' processor time for a payment, ms | 1.0 | **1.49**, **1.39**, **1.45** | Failed, 1.98, 2.02 |
| | p99 in the worst ten seconds, ms | | 146, 84, 85 | Failed, 152, 386 |
| | Withheld | | 337, 39, 15 | 563, 85, 74 |

The failed run left 4,533 payments unanswered, and broke the promise about reads.

### What was last known of the rest

The last known figures are of earlier code, and most are from one short or scaled-down run. None shows its target met.

| Drill | Target | Last known |
|---|---|---|
| `flood --phones --down 2` | Under 300 ms in every window; 300 s | [**348 ms**](backlog.md#two-nodes-down), and 6 to 15 s in disturbed runs. No drain was timed |
| `flood --phones --fail KIND` | Under 300 ms; 150 s | **513 ms** with `pause` |
| `steady --phones --freeze 5 --stall 10s` | Recovery in 3 s | [**13.5 s**, with 60 unanswered](backlog.md#a-stall) |
| `market --phones` | 1.5 s for each burst | [**2.7 s**](backlog.md#the-market) |
| `peak --phones` | 8,000 a second | [**Not held**](poller.md) |
| `peak` | 60,000 a second | [**40,000 to 50,000** paid](pooled-rate.md), when more were offered |
| `peak --batch 256` | 170,000 a second | [**94,000** paid](fewer-entries.md#a-core-for-batches) of 100,000 offered, with some unanswered |
| `aged --payments 100000000`, on capped disks | A blackout of 10 s | [**39 s**](scale-runs.md#a-hundred-million-payments), before starts were made cheaper |

### Seeds and machines

Seeds, in the order of the figures:

| | 733e4b54 | e1dfa224 |
|---|---|---|
| `flood --phones` | 685974201071, 490108582510, 399842845087 | 350094010109, 87928353212 |
| `flood` | 645192599598, 907583338948, 614327884113 | 693826604205, 707525471718, 402737308484 |
| `steady --phones --for 20s` | 761451002263, 5023156693, 329957794847 | 815627765066, 11583286560, 629761308918 |

The floods with phones had one machine, and `--give-up 240s`, which none reached. The rest had another, whose host was busy. Over 20 GiB of each machine's memory was touched first, since [a first run pays for that](poller.md).
Beside phones the nodes used 1.4 to 1.6 cores. Every ten seconds of those floods had a second with a p99 of 140 to 294 ms, so the miss is no single stall.
The pooled flood's median wait was 16 to 22 ms, against 10 to 14 at e1dfa224, and its worst window was worse in two pairs of three, though less was withheld from it.

## Phones, at 7551a82

**With members' own phones,** 4,000 a second, each on a new connection, and 5,000 tills watching, while 30 million certificates arrive:

| `go run ./cmd/drill flood --phones` | Three runs at 7551a82 | Target |
|---|---|---|
| A member's wait from scan to receipt, p99 in the worst ten seconds | 136, 188 and 189 ms | Always under 300; we aim for 100 |
| From the tap to the till's "Paid", p99 | 51, 75 and 74 ms | 100 |
| Time to take in the flood | Over 150 s, when the drill stopped paying | 90 s |

Nobody went unpaid, and no till lost its feed. At e2621953 the worst ten seconds were [197, 198 and 261 ms](under-load.md), and the flood took 179 to 190 s. [The journal](lulls.md) says what holds it back. On five separate and slower machines
[it missed the 300 ms too](scale-runs.md#the-flood-with-phones): 361 to 448 ms with four cores each, and with two, most phones went unpaid.

## Misses, as they were last measured before that

- **Phones prolong a stall.** After all five nodes were frozen for ten seconds at 4,000 a second, new payments were quick again in three seconds, but the stalled members' orders then made
  [a second wave](backlog.md#a-stall). Recovery took 13.5 s, and 60 payments went unanswered. Recovery from overload is about as slow.
- **Phones leave a region little to spare.** They take over half of five two-core nodes at 4,000 a second. With two nodes down all are paid, but [the worst ten seconds](backlog.md#two-nodes-down)
  were 348 ms on a quiet machine, and 6 to 15 s while its host withheld time. On five slower machines the flood's worst ten seconds were 361 to 448 ms with four cores each,
  and with two, 80% went unpaid (18346c3). With a silent leader, a market of phones took 2.7 s.
- **An old region starts slowly.** At 100 million payments [a blackout cost 39 s](scale-runs.md#a-hundred-million-payments) on disks of 4,000 operations a second,
  and 10 to 13 s on fast ones (18346c3). A start now makes far fewer reads, but has not been timed on such disks.
- **A besieged node can be slow.** With 15,000 hostile connections on one node during the flood, and all five nodes and their load on eight cores, one payment took 14 s
  and the flood's p99 was 2.3 s (5c8b46a). [A cause was found](door.md#the-siege), and with no flood the longest wait is now about a second. The siege has not been run beside a flood since.
- **Some stalls were never explained.** Once a stall of ten seconds left a region [without answers for 39](final-check.md). In the flood, p99 was once 736 ms,
  and with the leader killed the worst ten seconds were once 315 ms (e59a708), and once 407 (a61b33c8). The last shared its machine. [Eight floods on a quiet machine](under-load.md) had no such stall.

## The Go client, at 46e767c

"Then" is 46e767c, and the baseline is the first version that passed `flood` and `limbo`, 78f19c6. Each cell is the median of
three alternating runs (four for the floods, and then the worse middle), with the worst in brackets. The machines are 32-core AMD EPYC
virtual machines with nothing else on them, and an fsync takes 0.2 to 0.5 ms. Every balance was checked, and 100,000 lines of
history. Every run in this section kept every promise. Figures in bold missed their target.

| Drill | Figure | Target | Baseline | Then | PostgreSQL 15 |
|---|---|---|---|---|---|
| `flood` | worst window p99, ms | 50 | 37.5 (42.0) | 19.6 (20.5) | 172 (693), over 4 s |
| | drain, s | 60 | **62.3** (**67.0**) | 26.2 (28.1) | |
| | imports/s | 500,000 | **482,000** (**448,000**) | 1,145,000 (1,068,000) | 39,627 (32,739) |
| | memory, MiB | 2,048 | 847 (861) | 1,196 (1,199) | |
| | bytes a certificate, repeats included | 16 | 11.2 | 11.2 | |
| `peak` | payments/s, for a minute | 40,000 | **did not hold 25,000** | 61,917 (55,763) | 5,322 (5,252) |
| | p99 meanwhile, ms | 300 | **560** (**609**) | 124 (243) | 12 (34) |
| `peak --hot` | payments/s, for a minute | within 20% of `peak` | not measured | 61,956 (55,773) | 5,320 (5,266) |

A fifth pair of floods, the first that ran, is not in the table, because the host withheld 10% of the machine's time from ours and 21% from the
baseline's. Ours drained in 50.8 s, with **266 ms** in the worst window. The baseline's whole drill took 328 s instead of about 100.
In every other run the host withheld less than 0.2%.

`peak` began at 62,000 a second, held it twice, and once stepped down a tenth, when the drill itself ran 541 ms late. No higher rate was
tried. `--hot` began at the rate that `peak` had just held, and held it each time. The baseline's `peak` is from earlier rounds, in which it was
offered 25,000 for half a minute.

![Payment latency through a flood, for the baseline and 46e767c](../docs/pictures/flood.svg)

The plot is of one round, in which the baseline drained in 56.3 s and ours in 26.2.

The flood's limit is the leader's two cores, of which it uses 1.6 to 1.7: more imports at once drain sooner, and
[cost payments their p99](pacing.md#the-allowance-again). At the peak the busiest node uses 1.8 to 1.9 of its two, and the others 1.6 to 1.8.

| Islandline over PostgreSQL, round by round | Ratio |
|---|---|
| Payments/s | 11.6 (9.7) |
| Payments/s to one account, which PostgreSQL splits over many rows | 11.1 (10.5) |
| The same, with PostgreSQL's in one row: 1,062 (993) | 56 (55) |
| Imports/s beside 4,000 payments/s | 22 (15) |
| The same imports/s, against PostgreSQL doing nothing else: 147,224 (120,329) | 7.8 (4.0) |

The worst of both import ratios is that disturbed flood. On payments, say ten times: in earlier rounds on another such machine
PostgreSQL made 6,236 a second, our rate was the same, and the ratio was 9.8.

### The other drills

Every run of each is shown, all of 46e767c at full size. `limbo`, `peak` and `overload` had the machine alone. The rest ran two at a time,
each on 16 cores and sharing a disk: `steady` and `ebb` beside `flood --singles`, and the others beside `aged` or each other.

| Drill | Figure | Target | Measured |
|---|---|---|---|
| `steady` | p99, ms | 15 | 4.8, 4.8, 4.6 |
| | the same beside `aged`, in three more runs | 15 | 5.7, 6.4, 6.0 |
| | bytes on disk a payment | 180 | 172 each time |
| `flood --hot` | worst window p99, ms | 50 | 21, 21, 17 |
| | drain, s | 60 | 25, 22, 21 |
| `flood --failover` | p99, ms | 300 | 25, 29, 23 |
| | worst window p99, ms | | 35, 56, 40 |
| | drain, s | | 32, 34, 30 |
| | the killed node catches up, s | | 16, 16, 14 |
| `flood --singles` | worst window p99, ms | 50 | **81**, 19, 17 |
| | drain, s | | 136, 139, 132 |
| `flood --slow 2` | worst window p99, ms | 50 | 21, 18, 16 |
| | drain, s | 60 | 38, 29, 31 |
| `flood --slow-leader` | worst window p99, ms | 50 | **152**, **143**, **142** |
| | drain, s | 60 | 39, 35, 33 |
| `ebb` | worst window p99, ms | | 44, 49, 47 |
| | two million exports settle, s | | 27, 27, 23 |
| `market` | slowest burst, s | 2 | 0.88, 1.06, 0.98 |
| | gap when the leader is killed, ms | 300 | 117, 92, 85 |
| | paused, ms | 1,000 | 418, 440, 432 |
| | deaf, ms | 1,000 | 413, 637, 445 |
| `limbo` | settled after the last heal, s | 15 | 2.7, 2.1, 2.3 |
| | local payments' p99 meanwhile, ms | | 21, 21, 21 |
| `peak --batch 256 --rate 110000` | payments/s, for a minute | 100,000 | 109,902, 109,906, 109,937 |
| | p99, ms | 300 | 139, 95, 75 |
| `overload --rate 62000` | goodput of 186,000/s offered | 43,400 | 45,542, 60,280, 66,303 |
| | recovery, s | 5 | 0.2, 0.4, 0 |
| | p99 of the 20 s that follow, ms | | 250, 206, 213 |
| `aged` | p99 after 20 million payments, ms | twice `steady`'s | 7.6, 8.4, 7.8 |
| | worst window p99, ms | | 13, 18, 14 |
| | restart, s | 10 | 5.8, 3.8, 3.3 |
| | an emptied node catches up, s | 180 | 42, 41, 41 |
| | memory, MiB | 2,048 | 1,417, 1,463, 1,465 |

- A slow leader is stopped for 100 ms at a time, and at that commit payments waited five seconds or more for it to hand over.
  The rows for a slow, paused or deaf leader are from before [the failure detector](failure-detector.md), which has newer figures.
- In the first `flood --singles` the region once decided nothing for 79 ms. The cause is not known; that run's p99 was 17 ms.
- `ebb` was faster at 02d87d7, with worst windows of 26 to 28 ms and settled in 20 to 21 s, and so was the drain of `flood --singles`, at 118 to 126 s.
  Those runs were on another machine and did not alternate with these, so whether the code got slower is not known.
- In `overload` two thirds to three quarters of the offered payments found none of the drill's 12,000 connections free, and were never sent.
- In `limbo` twenty nodes share the cores, unpinned, and speak through the drill's proxies.

In three earlier rounds the baseline gave a `steady` p99 of 17, 14 and 20 ms; a `flood --hot` of 71, 67 and 63 s with worst windows of 53, 49 and
63 ms; and a `market` whose slowest bursts took 1.2, 1.1 and 1.1 s.

### The deep audit

After a full flood a region's backup is 954 MiB: 30.6 million postings, 154,000 signed orders and 11,000 slices. Checking all of
it took 35 to 36 s and 1.1 GiB of memory in three runs of an older version, c5b3fed, on two cores of a busy AMD EPYC virtual machine.

    bin/drill flood --keep --dir kept
    bin/islandline backup salvage flood.backup --home kept/*/network/skerry/node1
    taskset -c 0,1 /usr/bin/time bin/islandline --dir kept/*/network backup verify flood.backup

### What those figures left out

The figures of 46e767c flattered it:

- **They are for a young ledger.** At 100 million payments the batched rate is down to [about three quarters](scale-runs.md#a-hundred-million-payments).
- **This flood has no memos,** though every till sale has one. With one on each, a certificate took 24 bytes and not 11, and a
  smaller flood took half as long again.
- **They are without marks on a second device,** which are now the ordinary set-up, and [cost some 1.5 ms](bugs/three-nodes-paid-nothing-after-a-blackout.md).
- **The code has changed since.** At 2856ba4 the flood took 31 s (34), with 24 ms in its worst ten seconds (31), on another machine of the same kind.
- **A shared host can cost much.** A fifth flood, while the host withheld 10% of the time, took 51 s, with 266 ms in its worst ten seconds.

A PostgreSQL ledger with quorum commit on the same cores (`make bench-postgres`) made a seventh to a twelfth as many payments, at one to a transaction.
With its commits grouped, as ours are, it made a third or a quarter as many.

## The runs of 4e1fa479

`flood --phones --lines 100000` at level 4, in turn with 82d4b407, with no warm-up. All six kept every promise, and left nobody unanswered.

| Commit | Seed | Worst window, ms | Tills', ms | Import, s | Processor for a payment, ms | Elections |
|---|---|---|---|---|---|---|
| 82d4b407 | 16454691751 | 362 | 186 | 144 | 2.01 | 2 |
| 4e1fa479 | 647400784151 | 223 | 120 | 106 | 1.95 | 1 |
| 82d4b407 | 849269622923 | 205 | 119 | 106 | 2.00 | 0 |
| 4e1fa479 | 988594240063 | 227 | 137 | 117 | 2.00 | 1 |
| 82d4b407 | 870599608165 | 243 | 108 | 106 | 1.99 | 0 |
| 4e1fa479 | 251926219387 | 272 | 200 | 110 | 1.98 | 2 |

| In the same order | 4e1fa479 | 82d4b407 |
|---|---|---|
| p99 over the whole flood, ms | 175, 190, 193 | 214, 171, 179 |
| Its median, ms | 52, 56, 54 | 60, 54, 54 |
| A node's memory, MiB | 1,492, 1,486, 1,488 | 1,489, 1,488, 1,467 |
| Withheld | 1, 5, 2 | 7, 4, 3 |

The first run was the machine's first, so the lower median is no gain. A certificate now carries four more bytes. No fault was injected, and the elections were not traced.

They replace the runs of 950f2ead, which took 226, 226 and 235 ms, and 109, 110 and 107 s.
