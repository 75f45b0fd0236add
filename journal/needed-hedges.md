# Needed hedges

> **Since this was written:** [first dials give way](one-handshake.md), and the likely line is gone.

With two of five nodes down in the flood, the worst ten seconds had a p99 of 7 to 13 s, against a promise of 300 ms. A stall of ten seconds took 13.5 s to clear, and a crush never did.
A node could not tell a needed hedge from a needless one. So it refused both, and phones that had dialled a dead node backed off, or it greeted both and drowned.
[Shedding](backlog.md) had been [tuned](overdue-dials.md) three times.

## The trial

A model made this trial, on throw-away code, and each figure is one run. Only the drill's phones changed. A hedge's hostname listed the nodes that it still waited for.
If all were absent it joined first dials in one queue. Otherwise it had idle time, and was held for 5 s.

| Two nodes down | Worst window, ms |
|---|---|
| Unchanged | 9,049 and 3,878 |
| Imports stop | 3,555 |
| One queue, and no shedding | 26,916, and 369 unanswered |
| On slowed cores: the hedge's word alone, with hedges reset after 500 ms | 7,507, and it never drained |
| The same, with hedges held | 1,212 |
| The word, with imports that yield and tills that return gently | 239 |
| On slowed cores: a survivor takes over a silent node's address | 598, or 307 if all share it |
| The whole drill with the word, on a quick machine | 208 and 203 |

Takeover was no better, and needs one subnet and fencing. The trial dropped fairness between hosts. It did not mend a stall: `recovery_s` was 24.3.
Its nodes sat half idle at their limit on connections, and dated a hedge from its accept, so stale ones looked new.

## A model first

`go test -v ./internal/httpd/door` runs five nodes with the real door on a clock of its own, at an eighth of the size. It has the wallet's steps and pauses, dials that nothing cancels,
four seconds of thinking, the kernel's queue and the limit on connections. A payment costs 1.1 ms, of which the handshake is 0.5, so the peak is 9,100 a second.
We divided that sum by guess, and a dial that is accepted and reset costs 20 µs. It has no imports, tills or elections, so it is kinder than a drill.

Each row takes one thing away from the design. The figures are of seed 1, with the door of 1387a6c4.

| | Two silent at 4,500/s: worst window, ms | Two silent on a busy host at 3,500/s: p99 after ten seconds, ms | A stall: recovery, and last answer, s | Three times the peak: goodput, and recovery in s | Liars: worst window, ms |
|---|---|---|---|---|---|
| **The design** | 238 | 300 | 1.3, 12.1 | 0.82, 1.8 | 250 |
| No word | 16,166 | 13,242 | Never | 0.75, never | 5,909 |
| The word names only the nodes still waited for | 238 | 300 | 1.3, 12.1 | 0.82, **never** | 250 |
| No late line | 238 | 314 | **7.6**, 8.0 | 0.81, **10.2** | 210 |
| No likely line | 242 | **702** | 1.3, 12.1 | 0.82, 1.8 | 264 |
| The wallet's old pauses, of 50 ms to 3 s | 250 | 313 | 1.2, 11.5 | **0.42**, 2.0 | 388 |
| No turns kept for later lines | 251 | 328 | 1.2, 10.4 | 0.82, 1.7 | **10,783** |
| No fairness between hosts | 238 | 300 | 1.3, 12.1 | 0.82, 1.9 | **Never** |
| The trial's rules, with fairness | 231 | 1,166 | 7.8, 8.0 | 0.42, never | 224 |
| One queue, and no word | 16,600 | 8,514 | Never | 0.63, never | 2,401 |

*Never* is beyond the run's twenty seconds, or means that members went unanswered. A market's burst takes 0.8 s. A phone that cannot reach two nodes has a p99 of 250 ms at 7,400 a second.
Pages of 0.3, which say nothing, have 225 ms with two nodes silent at 4,000.

- **The word names all that a request has tried.** Otherwise a phone that was turned away comes back as a new member, and a crush's retries crowd out real ones for half a minute.
- **Late dials wait aside.** One queue makes new members wait for all the stalled. Newest first did that job before, but it also put a short deficit on a few. A second of order spreads that.
- **The likely line came from Chromium.** The design had wallets dial by name. But a navigation preconnects to the page's origin, so that would cost two handshakes a payment.
  The first copy therefore goes to a node that the phone cannot name. If such hedges share the first dials' line, a queue of 80 ms makes every phone send one, and the queue stays.
  At 5,000 a second with two silent, the worst window is 11.0 s without the line and 1.2 s with it. At 5,500, which is nine tenths of three nodes, it is 16 s even so.
- **Refusing is not free.** At three times the peak, four dials a phone take a fifth of the cores just to accept and reset. So a wallet that has queued at three nodes waits six seconds before a fifth.
  The goodput above is the drill's, which counts the first four seconds, when nobody taps. Without those it is about a tenth less, and under 0.8.

The cases are near their limits at this size. Before the likely line, of seeds 2 and 3 one had 444 ms on a busy host at 6,000 a second, and 304 with two silent and a third of the phones at one address.

## What lost

Each is against the design and the model as they then stood, before the likely line.

| Option | Why |
|---|---|
| Reset dials that grow late, once the fresh line has stood for 2 s (bd44b6bf) | It gained no goodput, and members heard "busy" sooner without it, since room runs out. In a short deficit it made the worst window 6.8 s, against 2.3 |
| The later lines count as one more host in each round | With few addresses that is a large share. With all phones behind eight, two silent nodes at 5,500 a second gave 9.0 s, against 0.6 with addresses of their own |
| One turn in 16 for spare dials, and not in 64 | Two silent on a busy host: 1.2 s against 0.8 |
| Dials are fresh for 500 ms | A crush clears in 0.6 s and not 1.6, but that deficit gave 2.3 s against 1.0 |
| Held dials are never greeted | 1.08 handshakes a phone against 1.14, and no wait changed. But a program whose dial met a short stall at an idle node would wait 5 s for a reset |
| Evict spare dials before any needed one | A liar then fills the room, and shuts out a phone that cannot reach a node. Held dials still go first |

With our first guess at the costs an order cost more than a handshake and a scan. The stalled members' taps then made a second wave, and recovery took 14.7 s.
We built no pacing against that, since pooled orders cost only 0.22 ms.

## The roll

It was called every 100 ms, and knew of a silence in 300. It is now called every 20 ms, and a node that misses seven calls is absent. Only one that has missed a call is probed.
It counts calls and not time, so a node that was itself stopped blames nobody, and after a stall of all five no hedge looks needed. A node with under 200 dials a second calls none, since it has time for every hedge.

## The drills

Each figure is one run with `--phones --lines 0` on 32 quiet cores of an AMD EPYC, on a fresh seed, with a few counters added to the door. They were not alternated with 0.3. All kept their promises, but for the three of `overload`.

| Drill | With the model's rules (c7038449) | With the two changes below | Core-seconds withheld |
|---|---|---|---|
| `flood --down 2 --down-for 20s --days 6`: worst window, ms | 615, 2,700 | **259, 2,672** | 3, 9; 1, 11 |
| The same, with `--own-handshake` | | 244 | 1 |
| `steady --freeze 5 --stall 10s`: `recovery_s`, and last answer, s | 3.6, 12.1 | **3.0, 12.9**; and 9.2, 31.0 | 8; 2, 163 |
| `flood --fail pause --days 6`: worst window, ms | 194 | | 49 |
| `market`: slowest burst, s | 1.43 | | 1 |

The pacer's constants changed between the columns too, so the gain with two nodes down is not the door's alone.

- **Turns are kept only against a host with many dials.** In the run of 2,700 ms, the quarter that was kept for likely hedges made first dials wait 300 to 900 ms. So every phone hedged, and that line's dials doubled.
  In the model at 4,500 a second, the mean worst window of eight runs fell from 399 ms to 312.
- **A loop that is behind resets old spare dials at once.** After a stall, new members waited in the kernel behind 190,000 of them. It now gets through 85,000 a second, where it was 65,000.

**Two nodes down is still a cliff.** For four seconds, two fifths of the taps need a new handshake, so three nodes greet 5,600 phones a second. That took 4.8 of their six cores in the good run, and 5.8 in the bad.
In the bad one, first dials stayed under 180 ms and the likely line took the whole deficit. Most of the longer waits came with a garbage collection. With `own_handshake` those seconds took about 4.1 cores.
That run also had a p99 of 820 ms for three seconds as the two returned, with up to 3,300 dials waiting at one node. We did not trace that.

**A crush does not yet end in time.** At full size the peak was 8,500 a second and goodput 0.78, but the load ran 44 s late, so its `recovery_s` of 56 says little.
These are of `overload --scale 0.5 --node-cores 1 --rate 3500`, where the load kept up. The peak was given, not searched for, and is likely below the true one.

| When there is no room, evict | Goodput | Reads and payments answered | `recovery_s` | Scans unanswered after the crush |
|---|---|---|---|---|
| The newest dial | 0.96 | 0.70, 0.70 | 7.0 | 865 |
| **The oldest** | 0.94 | 0.60, 0.61 | 12.1 | 81 |

Both break the promise about reads, and we kept the one that left fewer unanswered. Our model was wrong here: its loop accepts all that has come before it greets anyone.
The real loop shares the cores with the greeters, and a refused dial costs it about 50 µs and not 20. So it falls over a second behind, the queue stands in the kernel, and every dial arrives late.
Greeting nobody while the loop is behind would end that, at a cost in goodput. It was not tried.
