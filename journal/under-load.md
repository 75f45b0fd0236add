# The promises under load

Each row of the round's list was measured again, with five nodes of two cores each on one 32-core machine, and every answer checked. No promise about money broke in any of these runs.
Marks were not on a second device. Times are p99 in the worst ten seconds, unless the row says otherwise.

## On a quiet machine

| Drill | Commit and seed | Measured | Wanted |
|---|---|---|---|
| `flood --phones` | e2621953: 564481936176, 567876705125, 643665329585 | 197, 198 and 261 ms. Everyone was answered, and it drained in 179 to 190 s | 300 ms, and 30 minutes |
| `flood --hostile` | 087ff063: 318441410330 | 163 ms. No till was refused, and no node held over 1,466 MiB | 300 ms, and 2 GiB |
| `flood --failover` | 087ff063: 99331026511 | 37 ms | 300 ms |
| `flood --fail network` | 087ff063: 852388584892 | 36 ms. The leader gave way both times | 300 ms |
| `flood` | 087ff063: 98671947536, 584797767550, 578339176869, 273678371258, 620645879242 | 28, 29, 35, 29 and 27 ms. No gap was over 30 ms | 300 ms |
| `steady --phones --freeze 1 --stall 10s` | 087ff063: 358660405454 | 436 ms, and everyone was answered | A second |
| `aged`, with the index of ids scaled down | 087ff063: 528239588170 | 15 ms at 4,000 a second, and paying again 3.6 s after a blackout | Ten seconds |
| `steady --phones --freeze 5 --stall 10s` | 087ff063: 9887849365 | **13.4 s to recover,** and 51,714 payments unanswered | Ten seconds |

For `aged`, the index's `baseLevel` was 1 and not 6, so that 20 million payments merge into its base as often as 640 million would. The base itself and the history are still those of 20 million, on a fast
disk. So this does not overturn the [slow cold start](scale-runs.md#a-hundred-million-payments) at 100 million on capped disks.

**A stall of the whole region still outlasts itself,** if the clients are phones. Payments that fell due in the five seconds after the nodes went on also went unanswered, and p99 was last over 300 ms after 13.4 s.
The cause is [below](#a-stall-of-the-whole-region).

## Beside other work

At a61b33c8, with other tests on the remaining cores: `steady --phones` (237809960450) had 46 ms, `flood --phones` (179850380263) 178 ms, and `market --phones` (213898574149) paid all 10,000 once, in 2.2 s at worst.
`flood --failover` (99331026511) had **407 ms**, from two gaps that were not at the kills. Those were not traced.

At 880bd1bc, at a load average of 140 to 540, the same `flood --hostile` had **1,485 ms**, `flood --failover` **827 ms**, and `--freeze 1` 452 ms. `--freeze 5` could not offer its load. A probe beside them
saw single syncs of the shared disk take up to 780 ms. In the quiet runs at 087ff063 it saw none over 200 ms.

## A stall of the whole region

`steady --phones --freeze 5 --stall 10s --seed 9887849365` was profiled while other tests took most of the machine. Each node got about one core of its two, and the drill called every run starved.
The load average was 90 to 400, much of it the drill's own. So these runs show a cause and a direction, and not whether the promise is kept. Each row is one run.

| | Rate | Recovery, s | Median under 300 ms after, s | Unanswered |
|---|---|---|---|---|
| Before | 4,000 | Never | Never | 126,289 |
| Late hedges are shed | 4,000 | Never | Never | 120,800 |
| Before | 2,000 | 15.9 | 9 | 23,119 |
| Late hedges are shed | 2,000 | 12.7 | 5 | 22,088 |
| The same, and [phones try a read for 30 s](bugs/a-scan-gives-up-during-a-stall.md) | 2,000 | 19.3 | | 45 |

The runs at 2,000 had `--scale 0.5 --for 48s`. At 4,000, p99 was over 300 ms even before the stall. Those two runs and the last also broke the promise about reads, as scans gave up while payments were being decided.
None broke a promise about money. In the fourth, p99 was under 300 ms from 9 s on, but for one second.

At 4,000 the kernel counted over 300,000 dials during the stall, and every node's queue stayed nearly full for ten seconds after it. Even with late hedges shed, accepting, greeting and closing connections then took
over two thirds of the nodes' time, and answering requests a tenth.

Shedding was then measured on a quiet machine, in three runs before and three after, taken in turn.

| | Before (2775968b) | Late hedges are shed (46acce99) |
|---|---|---|
| `--freeze 5`: recovery, s | 18.4, 12.5, 12.0 | 12.3, 12.2, 26.5 |
| Unanswered | 60,734, 51,215, 51,186 | 54,471, 51,583, 55,538 |
| `--freeze 1 --seed 358660405454`: p99 in the worst ten seconds, ms | 660, 446, 448 | 452, **2,329**, 527 |
| Unanswered | None | None, **20**, none |

The slowest run of `--freeze 5` on each side also broke the promise about reads. The host withheld more time from the runs on the right. They show no gain, and perhaps a harm, so **the change was undone.**

## Not done

Only `flood --phones` and `flood` have three runs on fresh seeds, and eight floods were watched for stalls where ten were asked for. The siege beside a flood was not run again, nor was the stall of `drill network`.
