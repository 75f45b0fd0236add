# Nodes that come and go, and phones that wait

Members waited for seconds when nodes were restarted in turn, when two booted, and after a crush. A model traced each to single phones, and tried fixes on throw-away code.
In each case door and wallet guessed what the other would do, and ended up waiting for each other. This entry is of the five fixes that were kept. None mends [two silent nodes on a busy host](bugs/two-silent-nodes-on-a-busy-host-keep-members-waiting.md).

*Wait* is the p99 of the worst ten seconds. † means that the host withheld over 20 core-seconds.

## The trials

These are of the throw-away code, on fb153be6. Most ran once, not in turn, on a noisy machine. *Half* is `--scale 0.5 --node-cores 1`.

| Case | Change | Half | Full |
|---|---|---|---|
| Two nodes boot: worst second, ms | None | 4,760; 9,837 | 8,789† |
| | Stand back after three failures, not two | Up to 280; 307† | 2,602 |
| | That, and the port bound first | | Under 300, but 8,300 as the nodes failed |
| Restarts in turn: wait, ms | None | 7,350; 16,256†, with reads unanswered | |
| | Report absent, and serve five seconds more | 229; 496† | 454 |
| `overload`: goodput; recovery, s; later members' wait, s | None | 0.74; 20; 18.2, and 0.72; 20; 19.3†, at a quarter size | 0.42; 20; 26.0† |
| | No dial while one waits, with no limit | 0.88; 20; 2.8 | 0.69; 14.6; 0.7, on another machine |
| | A door's pace of 30% in place of 45 | 0.64; 20; 0.9† | |

Other orders of service at the door failed: first come first served for longer, a share for the late line, and every fourth turn for it. With several of these together, two down on a busy host left 12,969 unanswered, against 6,344.
Greeting unlabelled hedges newest first took an upgrade from 0.3 from 16.0 s to 4.2 at full size, but two of its three runs at half size left members unanswered. None of those was kept.

## What changed on the way in

**A node lingers only for a tap.** The trial slept for five seconds. Waiting for open connections would be nearly as slow, since programs keep idle ones. So a scan marks its connection until the next request, and a node waits only while one is marked.

**The port is held for 30 s at most,** which is as long as a browser repeats a dial. A migration may take minutes, and by then a closed port serves members better than a silent one.

**Three failures cost too much.** The trials had not run the door's model of a crush. There a third dial from each refused phone broke a test that asks for a goodput of 0.7.

| A phone with a dial waiting stands back after | Goodput at three times the peak |
|---|---|
| Two failures, as before | 0.76 |
| Three | 0.63 |
| Three, the third half a second later | 0.66 |
| Three, and then for 12 s and not 6 | 0.66 |
| Three, or two that each took 20 ms | 0.69 |
| The same, and for 12 s after three | 0.72 |
| Three, or two of which one took 20 ms | 0.70 |
| **Three, or two that each took 10 ms** | **0.71** |
| Three, or two that each took 7 ms, the model's usual answer | 0.73 |

A page cannot tell a closed port from a reset, except by the time. A closed port takes one round trip, and a whole answer three. So the wallet counts a failure as a live node's if it took longer than its usual answer, and 10 ms at least.
A node that is slow to refuse is also the one that cannot afford a third dial. The margin over the test is thin, and the model's round trip is 2 ms. On a slow link more resets will pass for closed ports, and the cost will be nearer to 0.63.

The labels are now doubted after four failures. At three, every phone in a crush would have given them up.

**Patience lasts twelve seconds, and needs labels.** A hedge with no label may be needed, and the table of failovers showed such a scan going from 6.6 s to 18.8. Merely skipping a pause's dial left a scan one more try, or none, so the wallet wakes when the limit ends.
In the model, with two down on a busy host at 5,100 a second, 30 of 16,065 went unanswered before, 5 with skipping, and none with waking. The wait stayed near 19 s. Patience alone changed no figure of the model's crush, stall or market by much.

**A cut hello stays in the kernel.** Reading it would hold 18 KiB for each dial that then waits, and a crush leaves 70,000. Looking without limit would let a dribbler have the loop's time outside any queue.

## Real nodes, which showed little

The machine was shared, and its host withheld up to two fifths of our cores. **No run below is fit to compare with another,** so the gains above are not confirmed. Each ran once, with `--phones --scale 0.1 --node-cores 1 --days 1`, and phones with the new hellos.

| `flood --down 2 --down-for 12s --rate 1200 --no-pin` | Wait, ms | Withheld, core-s | |
|---|---|---|---|
| No fix | 4,830† | 38 | Worst while the two were down |
| The wallet's rule for failures alone | 251 | 15 | |
| The early port alone | | | Stopped at 130 s. No cargo could be loaded for 55 s after the return |
| `--mtu 1500`, no fix | 21,379† | 114 | The checker found exports with no certified outcome |
| `--mtu 1500`, the cut hello alone | 5,096† | 66 | Worst at the return |
| `--mtu 1500`, all five | 5,438† | 50 | Worst while the two were down |

Nobody went unanswered in those that ended. The two failures look like the backup follower's being shut out by a crowded door, which the trials had met on unchanged code. Such runs were [traced later](knocks.md).

Seven runs of restarts in turn were lost. Five had starved loads, with 110 to 773 core-seconds withheld, and left members and reads unanswered with the fix or without it. Two were stopped at 130 s.
With the fix the import took 34, 6 and 87 s, and without it 31, 20, 2 and 6. A node that lingers is away for longer, and imports keep to their trickle meanwhile, so watch that figure.

One `overload` with all five fixes had a goodput of 0.75 and took 29.5 s to recover. It lost 381 core-seconds, its load was starved, and 417 members and 2,857 reads went unanswered. One stall and one market were stopped at 130 s, before their ends.
`flood --hostile`, at a tenth of its size, and the outside check's `siege` kept every promise.

## On a quiet machine

The five fixes together (dfc6c509) then ran in turn with release 0.4, once each, on a 32-core AMD EPYC. They were not timed apart. All had `--phones --lines 0`, and kept every promise.

| Drill | Figure | Release 0.4 | With the fixes | Seeds | Withheld, core-s |
|---|---|---|---|---|---|
| `flood --days 3`, each node restarted in turn | Wait, ms; drain, s | 1,018; 32 | 176; 48 | 160587021625, 732964590077 | 0, 1 |
| `market` | Slowest burst, s | 2.22 | 1.73 | 921470858457, 473969898772 | 7, 1 |
| `overload --scale 0.5 --node-cores 1 --rate 4000` | Goodput; recovery, s | 0.81; 5.3 | 0.81; 9.8 | 851033981072, 579975161981 | 1, 0 |
| `steady --freeze 5 --stall 10s --for 32s` | Recovery; last answer, s | 6.9; 15.8† | 1.4; 12.9 | 56808778946, 510415479514 | 36, 2 |
| `flood --down 2` | Wait, ms; drain, s | 25,176; 181†, with 351 unanswered | 270; 170 | 287087319633, 368396989232 | 77, 3 |
| | | 249; 153 | 265; 160 | 306703171522, 672425690395 | 2, 2 |
| | | 3,928; 165 | 273; 166 | 842843074060, 619025181340 | 7, 3 |

So leaving first mends a restart, and costs the import about three seconds for each node. Patience did not end a crush: [the door's pace](door-and-wallet.md) did.
