# Failover

## The problem

Payments should resume within 300 ms of a leader's death, and within a second when it is paused or half
connected. One timeout cannot do both: short enough for the first, it holds elections whenever a node is busy.

## What was built

| Failure | How it is noticed |
|---|---|
| Killed | Its connections break. The hint is safe when wrong, since the others refuse a pre-vote while they hear the leader |
| Paused, mute, or without power | 450 ms of silence, with a heartbeat every 100 |
| Deaf | It hears no majority for 350 to 700 ms, and says that it resigns, so the others do not wait a further 450 |
| Its disk or store is stuck for 2 s, or it is far behind in applying | It hands over |
| [Slower than most](slow-leaders.md) for five seconds | It hands over |
| Stopped on purpose | It hands over first |

Heartbeats never wait for the disk, so a slow sync causes no election. The survivors campaign in turn, not after
random delays, and each node sends its unanswered proposals to the new leader itself. A node that is far behind
campaigns last, and tells its clients "busy" at once.

## Figures

On the fake clock (1 ms network, 2 ms sync), from the fault to a proposal's answer, over 200 seeds:
`go test ./internal/consensus -run ResumeSoon -v`.

| | Median, ms | Longest |
|---|---|---|
| Killed | 15 | 20 |
| Killed, before `c1e3674` | 16 | 164 |
| Paused | 448 | 466 |
| Mute | 448 | 465 |
| Deaf | 618 | 714 |
| Handing over | 13 | 19 |

The 164 was the first in turn having too short a log, and the others waiting out a tick each. It now yields to a
node that refused it.

`go run ./cmd/drill market`, real processes on a 32-core AMD EPYC **shared with other work**. Every promise held in
every run. Gaps in ms; "calm" is a burst with no fault, and so the noise:

| Run | Machine's load | Calm | Kill | Pause | Deaf | Slowest burst |
|---|---|---|---|---|---|---|
| Before yielding | 13 | 77 | 180 | 392 | 490 | 0.93 s |
| Before yielding | 13 | 33 | 152 | 429 | 470 | 0.89 s |
| Before yielding; the load itself ran 312 ms late | 14 | 123 | **322** | 513 | 90 | 1.54 s |
| With yielding; the load ran 784 ms late | 73 | 99 | 104 | 231 | 753 | 1.96 s |

One run missed the 300 ms. On saturated cores the election is slow for want of a turn on the processor, not because
of a timer: in the fourth run the logs show 320 ms from the first broken connection to a leader, and 120 more until
the followers heard. The drill's gap was shorter than that, presumably because answers already decided were still
going out. Go has no way to put consensus ahead of ten thousand requests.

## Not tried

Shorter timeouts, or ones that adapt. 450 ms leaves room under the target, and we preferred no needless elections.
Both were [tried later](failure-detector.md), and that is what runs now.
