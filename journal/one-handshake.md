# One handshake

> **Since this was written:** quicker hedges, and a share that follows a payment's cost, [were tried and lost](idle-time.md).

[The door](needed-hedges.md) left three faults. With two nodes down a short queue doubled its own work. A crush outlasted itself, and [left later members unanswered](bugs/scans-went-unanswered-after-a-crush.md). And a stall took over three seconds to clear.

Model figures are from `go test -v ./internal/httpd/door`, on seeds 1 to 4. Drills had `--phones --lines 0` on 32 cores of an AMD EPYC, with counters added, and each figure is one run on a fresh seed. They were not alternated with 0.3.
† means that the host withheld over 20 core-seconds.

## Two nodes down

Three nodes take 4.1 of their six cores for 4,000 payments a second. For four seconds, two fifths of the taps need a handshake too, which no rule can spare them.
The waste was elsewhere. A first dial that waited 80 ms was followed by a hedge that looked needed, and both were greeted. Now the first dial gives way at 50 ms, so one of the two is greeted.
That made the likely line needless. It also lets a slow survivor pass its phones on.

| Model: worst window, ms | 4,500/s | 5,000/s | 4,000/s on a busy host |
|---|---|---|---|
| Before | 244 to 400 | 881 to 3,940 | 1,249 to 5,365 |
| **The first dial gives way** | 237 to 251 | 327 to 583 | 498 to 1,018 |
| The same, at 30 ms | 238 to 251 | 351 to 628 | 518 to 1,141 |
| The same, at 65 ms | 237 to 301 | 505 to 806 | 537 to 980 |
| The same, and wallets hedge 30 ms apart | 200 to 215 | 416 to 639 | 530 to 1,158 |
| The same, and the last two hedges go together | 210 to 227 | 361 to 834 | 501 to 1,150 |

Quicker hedges lower the floor, and raise the cliff's edge no further, so the wallet's steps stayed. A dial that gave way first joined the late line, and then the spare one, and in each it held up dials that somebody needed. It is now held.

By itself this gave 2,715 ms in `flood --down 2 --down-for 20s --days 6`. For three seconds the survivors greeted 4,100 to 4,600 phones a second where they can do about 6,000, and we did not find what took that core.
It did not come again once the store had its block cache back in a flood. Collections cost only 0.1 s of a core each, and handshakes are half of the profile.
The spike at the nodes' return did not show in either whole run, where the scans' p99 stayed under 175 ms, so it was not traced.

## A crush

The model had each phone dial four times. A trace showed seven or eight: a full node reset each hedge at once, and the wallet answered each reset with another dial.
A dial that is refused costs 28 to 34 µs, nearly all in the kernel, and the loop has one core. So it fell a second behind, and every dial was late. The model now has the wallet's real answers to resets, and those costs.

| Model, at three times the peak, seed 1 | Goodput | Recovery, s | Later members |
|---|---|---|---|
| The old rules, with a loop of one core and resets at 50 µs | 0.60 | 14.1 | Unanswered |
| Wallets stand back after two resets, and a crushed node puts new dials first | 0.61 | 2.3 | Answered |
| Resets at 45 and 30 µs, and handshakes give way to a loop that is behind | 0.63 | 1.9 | Answered |
| **Hedges are reset as they come, and closed on another goroutine** | 0.76 | 0.1 | Answered |

Only a crowd of addresses has hedges reset as they come. When any crush did, four liars could shut out a phone that cannot reach a node.

Two dials for a refused phone, and not three, would give about 0.9. But a page cannot tell a reset from a closed port or a lost signal. So it would stand back for six seconds whenever it changed networks, or met one hung node and one stopped one. We did not build that.

## The second wave

With nobody tapping, nodes greet 16,000 phones a second, and four seconds later those all tap. After a stall, new members were served from 1.3 s on, and then the wave made `recovery_s` 6.1.
After a crush it came back every eight seconds, for 15.4. So dials that are not fresh now stop while handshakes have 45% of the cores. In the model the last stalled member then has her answer at 14 s, where it was 10.

The slowest members of that stall had orders in flight as it began. They heard `unknown`, stood back, and dialled again, though they had a connection. They now use it. So do scans: with the share, and without that, one scan at two fifths of the size was held, reset and given up, which broke the promise about reads.

## An upgrade

Through an upgrade from 0.3 no phone has labels, and one node is always away. Such hedges waited in order among the late dials, where each wait of 50 ms brought another: p99 was 2 to 4 s for twenty seconds.
They are now fresh for 25 ms. In the model, with one node away at 6,000 a second, that took the worst window from 303 to 1,120 ms down to 183 to 196. At 50 ms it was worse than before with two away.
Wallets also stood back from the old programs, which reset dials whenever they are busy, and 16 members went unanswered. They no longer do.

A real wallet has the labels from its first scan after enrolling, as the drills' phones do: `web.TestAWalletThatHasScannedOnceSinceEnrollingKnowsTheLabels`.

## Each kind of failure

The question for one machine of 32 cores: at full size, does the worst window stay under 300 ms whichever way a leader fails in the flood, and if not, in which seconds?

| `flood --days 4 --fail` | `kill` | `mute` | `deaf` | `cpu` | `disk` | `network` |
|---|---|---|---|---|---|---|
| Worst window, ms | 477† | 189 | 738† | 208† | 141† | 1,709† |
| Core-seconds withheld | 201 | 20 | 110 | 48 | 81 | 324 |

All kept their promises, and nobody went unanswered. The three misses were the runs that lost most to the host, but one had a cause of its own.
The others still heard a deaf node, so for eight seconds its phones' hedges were spare, and imports went on. A node that hears no majority now reports itself absent.

## The last runs

The question for the same machine: with all of this, do two nodes down, a stall, a crush, a market and an upgrade meet their targets?

| Drill | Must | Runs, oldest first | Core-seconds withheld |
|---|---|---|---|
| `flood --down 2 --down-for 20s --days 6`: worst window, ms | 300 | **308**, cut short after eight seconds, profiled and unchecked; **309** | 1; 20 |
| `steady --freeze 5 --stall 10s --for 32s`: recovery, and last answer, s | 3, 15 | **16.3, never**†; 1.4, 11.6 | 294; 14 |
| `overload --scale 0.5 --node-cores 1 --rate 4200`: goodput, and recovery in s | 0.8, 3 | **0.20, 21.6**†; 0.87, **19.7**†; 0.81, **20.0**† | 449; 59; 42 |
| `flood --days 3 --old` 0.3: worst window, ms | 1,000 | **4,591**†, where it had been 5,292 | 23 |
| `market`: slowest burst, s | 1.5 | **3.36**†, with the load 175 ms late | 304 |

The first flood was before the share. The first stall and the first crush had about half of their machine, and **broke the promise about reads,** with 84 and 1,415 members unanswered.
Their scans gave up with half of their time left, since the next pause would have outlasted it. A scan now always makes an attempt at 25 s.
**The second crush broke it too,** for one scan, which came as the crush ended and waited behind all that it had left. Every other late turn now goes to the newest dial, while that is recent. The third kept every promise.
The peak was given, not searched for, and the load cannot offer three times a full region's.

## What stands in the way

- **Two nodes down.** One phone in 25 meets three silent doors, so p99 cannot be under 230 ms. The three nodes are then at 5.2 to 5.8 cores of six, and a queue of 70 ms is a miss.
  Hedges 30 ms apart would give 40 ms, by the model. They were not tried on real nodes. With `--steal 0.2` too, the first change alone gave 11.6 s and four unanswered: 4.8 cores cannot do it.
- **A crush's end.** New members wait under 100 ms from its first second. But those who were turned away go on dialling 20,000 times a second, and a share of 45% is then more than nodes of one core can sustain.
  So waves of taps come back, and in those seconds p99 is 300 to 950 ms, and at worst 18 s. The share should follow what a payment really costs.
- **An upgrade.** The next node stops while the last still turns phones away. Hedges with no label that miss their 25 ms then wait about four seconds in the late line, behind thousands that nobody needs.
- The deaf leader was not run again, nor was a whole flood with two nodes down.
