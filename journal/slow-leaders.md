# Slow leaders

A majority hides a slow follower, but every payment passes through the leader. On [separate machines](scale.md) the three slowest
floods had a leader whose host withheld time, and a half-speed machine once won the largest region's election. A leader handed over
only when it was stuck or far behind. The danger in a cure is that a leader always works harder than its followers, so a rule
could pass the lead round and round just when the region is busiest.

All figures are from five nodes of two cores on one 32-core machine whose other cores were busy, and from one run unless two are shown. Every run passed
the checker. `--slow-leader` stops the first leader for half of the time, about `--stall` at a time. **None of this was measured on separate machines.**

## The signal

We had each node log, each second, how long its writes and its jobs of applying took, and how late its ticks were. These are milliseconds in a
typical second, for the leader / a typical follower:

| | Writing | Applying | Ticks late |
|---|---|---|---|
| Equal nodes, `steady` | 556 / 527 | 140 / 106 | 2 / 3 |
| Equal, offered 45,000 a second and not keeping up | 599 / 462 | 316 / 255 | 15 / 12 |
| Equal, 110,000 a second in batches | 506 / 420 | 900 / 870 | 15 / 20 |
| Equal, `flood` | 633 / 610 | 665 / 595 | 8 / 5 |
| `steady`, the leader stopped for 20 ms at a time | 643 / 278 | 122 / 67 | 72 / 5 |
| The same, for 2 ms at a time | 708 / 350 | 215 / 84 | 14 / 5 |
| `flood`, for 20 ms at a time | 632 / 265 | 802 / 356 | 65 / 6 |

Leading costs less than we had feared: about a third, where half of a machine costs double. Late ticks alone would miss short stalls,
and cannot see a disk. But they are all that an idle node has to show. A share of the second stops growing at 100%. So the measure is
the mean time of all three kinds of task together, which every message carries (227f213, `consensus/gauge.go`).

A node gets a strike for each second in which a majority of the voters beat it by 1.6 times and 0.2 ms, and loses one for any other second. At
five it is slow: it goes last in elections, is the last choice in a handover, and if it leads, it hands over to one of those that beat it. All know
who is slow, so the next in turn campaigns at once.

On machines where leading costs more than here, every leader might seem slow. So one that has handed over stands aside for ten minutes, and does not count as beating anyone.
After two have, no majority is left. That bounds needless handovers at two in ten minutes, barring restarts and other elections, with no
back-off to tune. The price is that a third leader, though truly slow, must wait out those minutes.

## What it gains

| The leader is | | Keeps the lead | Hands over |
|---|---|---|---|
| stopped for 100 ms at a time | `steady`, 20 s: p50 / p99, ms | 21 / 151 | 3.4 / 123. The p99 is 5 to 9 in most seconds after the sixth |
| stopped for 20 ms | `flood --scale 0.5 --rate 4000`: drain, s / worst window, ms | 31 / 47 | 22 / 39 |
| stopped for 20 ms | the same at a quarter size † | 20 / 76 | 11 / 36 |
| stopped for 100 ms | at a quarter size † | 16 / 162 | 10 / 120 |
| beside six busy loops | at a quarter size † | 27 / 232 | 25 / 32 |
| beside six busy loops | `steady` at 10,000 a second, 20 s: p50 / p99 † | 9.4 / 45 | 4.6 / 43 |

† With three strikes in place of five. In runs so short, the seconds before the handover make the p99.

## What it costs

On equal nodes there was no handover and no election that the drill did not cause, in `overload`, `market`, a full `flood`, three steps of `peak` from 48,000
a second down, and 120,000 a second in batches. Those runs had three strikes for the limit. Under overload a leader reached two of them
nine times in some two minutes, which was too near, so it became five (240f9a6).

To price a needless handover, we built a leader that hands over every few seconds, whatever happens:

| | Left alone | Handing over | Every |
|---|---|---|---|
| 4,000 a second: p99, ms | 9.6 | 10.7 | 3 s |
| `flood` at a quarter size: drain / worst window | 8.7 / 23 | 11.4 / 31 | 3 s |
| 25,000 a second: p99 | 35, 33 | 51, 29 | 5 s |
| 25,000 a second, earlier: p99 | 101 | **some never answered** | 3 s |

In the last, the region was half a second behind from its first second on, and took nine to recover. We cannot say how much of that the
handovers caused. The row above it is the repeat, after HTTP had become cheaper. Elsewhere the longest gap between answers was 49 ms.

## What is left

- A leader whose **network** alone is slow keeps the lead. So does one that is less than 1.6 times as slow, or one of three slow nodes.
- A region's first election comes before anything is known. A node with only a slow disk or processor looks well while the region is idle.

[The failure detector](failure-detector.md) later added the network to the measure, and a quicker rule for a leader that is plainly slow.
