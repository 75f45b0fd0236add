# The return of two nodes

**[Taken out](unreleased-work.md) before a release:** the quick round of 20 ms, the early binding of the port, the roll call, and the stale hedges after a refusal. The rest stays, since members went unanswered without it.

With [a last resort](backlog.md#a-last-resort) three nodes kept up. But `flood --phones --down 2` still left 945 unanswered, while the two that had returned took 65 s to catch up.
Its 460 "lost" sales were among those: a scan that gives up counts as a sale that no till showed, though nothing was paid.

**Nobody now goes unanswered there, in both runs at the full rate that ended. The target of 300 ms is still missed.**

## The trace

We read each node's metrics every second, beside each phone's scan and tap. The *small rig* was
`flood --phones --scale 0.25 --days 20 --node-cores 1 --rate 1400 --down 2 --down-for 30s --give-up 55s`, on eight cores of a busy machine. A loop took a third of each node's core,
and a throw-away build cut a node's connections to 5,740, in step with the rate. It showed the fault: 235 unanswered, all but one after the return.

1. **A scan spent its six attempts on the returned nodes.** A dead node keeps a copy in flight, so one attempt goes on round the others. A node that says `unavailable` ended the attempt, and so did each reset after it.
   Attempts are 0.1, 0.8, 3 and 3 s apart. With cores to spare, scans' p99 was 230 ms while the two were dead, and up to 900 while they caught up.
2. **Abandoned connections outranked waiting dials.** A browser closes none. A spare hedge stayed for 15 s and a phone that was sent away for 60, and both counted as in use.
   Once they filled a node, each new dial evicted the one before. Evictions rose from 1,000 a second to 4,200.
3. **The leader held the catching up back.** The returned nodes had time to spare. Two share [three times the live log](arrears.md), which gains half a second in each.
   The extra piece needed a round of 5 ms, and among phones few are so quick.
4. **Old dials came back.** While a node starts, its port refused connections. Every dial that browsers were still repeating then went to the next address, and looked new.
   At full size one node had 6,700 of them, let them in at a stall's pace, and kept its hedges waiting behind them for eight seconds.
5. **A silence took two seconds to show.** Hedges that were refused meanwhile had backed off to three seconds a door.

## What was kept

| Round | Change | Seen by itself |
|---|---|---|
| 1 | An attempt passes two `unavailable` nodes at once, and goes on to every door | Scans' p99 while the two caught up was 114 to 175 ms, against 236 to 3,000 |
| 1 | A read with one copy left waits as long again after a reset. The count of resets is gone, and a fifth copy waits for 12 s and not 5 | Not alone. By its timers, a crush of two seconds costs a scan at most five, and not nine |
| 1 | A scan that loses its place comes back by name, since at the front door it passes for new | Not alone |
| 1 | A connection gives way if it brings no request in two seconds, or was sent away. After 15 idle seconds it ranks with waiting dials | Not alone |
| 1 | A round of 20 ms is quick | Catching up on 30 s took 9 to 15 s in five runs, against 14, 26 and 29. **It was not tried on a thin network,** where it should allow a queue of 20 to 30 ms |
| 2 | A node binds its port before it opens its store | Not alone. The small rig never fills a kernel's queue |
| 2 | While nodes are absent, kept hedges go before stale dials, and those shut no hedge out | Not measured, for the same reason |
| 2 | A congested node calls a roll, and knows of a silence in half a second | With the rest of its round, the failure's p99 was 1.5 s for scans and taps, against 5 to 6 |
| 2 | For 1.5 s after a refusal hedges count as stale, unless nodes are absent | Not measured. After a crush we saw those who had been refused take all the cores |
| 2 | A scan's last attempt is at the front door, or at 29 s if it had a place | Not alone. It is for the one unanswered below, which we put down to two phones with one address |

The small rig is noisy, since its neighbours changed a payment's cost between 1.5 and 2.4 ms. These are all of its runs, in order for each row.

| | Unanswered | Worst window, s |
|---|---|---|
| Before | 235, 0 | never, 1.5 |
| Round 1, the wallet alone | 0 | 0.44 |
| Round 1, the nodes alone | 0 | 5.4 |
| Round 1 | 0, 0 | 1.9, 6.5 |
| Round 2 | 0 | 5.7 |
| Round 2, with cheaper phones and a stricter pacer | 0 | 0.43 |

## At full size

Round 1, on a 32-core AMD EPYC whose host withheld 9 core-seconds in all. One run each.

| | Unanswered | |
|---|---|---|
| `flood --phones --down 2 --give-up 100s` | 0 | Worst window 8.4 s. The two caught up in 26 s, the last six with nobody paying. No drain was timed |
| `steady --phones --freeze 5 --stall 10s --for 42s` | 0 | The stalled were answered in 18.8 s. `recovery_s` 15.1. We stopped it before its verdict |
| `overload --phones --scale 0.5 --rate 6000 --for 27s` | 1, and the run failed | `recovery_s` 1.5, and a goodput of 6,063 |

Round 2 had one turn, in which the host withheld 768 core-seconds. We stopped the flood and the stall before they gave any figure.
`overload --phones --rate 6000`, with its whole crush of 20 s, **left 21,838 unanswered and did not recover.** Its load ran 12 s late, so the crush went on into the calm,
but the nodes also refused 75,000 hedges and evicted up to 49,000 connections a second. A crush that long was not run with the earlier code.
On the small rig, at 700 and 1,300 a second, a crush and a stall left nobody unanswered, and recovered in 6 and 10 s.

In that crush a dial was evicted after about a second. A wallet took anything sooner for never having had a place, and came back as new. It now draws that line at half a second.
The small rig could not tell the two apart: `recovery_s` was 24, 20 and 5 with the change, and 6 and 19 without. The 24 came from twelve seconds in which orders took 0.8 s on idle nodes. We suspect the shared disk, and did not trace it.

The last runs had that too, with cheaper phones and a stricter pacer. The host withheld 10 core-seconds. One run each, and both kept every promise.

| | Unanswered | |
|---|---|---|
| `flood --phones --days 12 --down 2 --give-up 110s` | 0 | Worst window 3.7 s, at the failure. Scans' p99 after the return was at most 1.5 s, where round 1 had 8. The two caught up in 23 s. The import had not ended at 110 s |
| `overload --phones --scale 0.5 --rate 5000 --for 60s` | 0 | A goodput of 5,327. `recovery_s` 15.7: new scans were quick within four seconds, but for later waves of orders |

The old dials now waited at the returned nodes, 11,000 at each, and at no other. The stall was not run again at full size.

## What stops the rest

- **Three nodes have 0.9 of their six cores to spare, or a little more without imports.** A failure adds about ten core-seconds of handshakes for taps and tills, most of it within four seconds. No order of service hides that.
- **Each garbage collection leaves a backlog.** With two down, scans' p99 was 230 ms in every other two seconds, and 470 to 1,300 between. A later run logged collections, and they fell in those seconds.
  After the stall, p99 was under 50 ms from the second second, but for two such moments of about 250. Those alone make `recovery_s` 15.
  "node: try collecting garbage apart while nodes are absent" would let hedges escape one. Its one run gave no figure, so it was taken out.
- **A crush is let in faster than it can pay.** For four seconds no order is due, so nodes greet 11,000 phones a second. Their orders then stop the handshakes, and the two alternate.
- **A phone that is turned away still dials about ten times.** To refuse a dial without accepting it would take a port for hedges.

We also weighed having a node that is catching up stay silent, as a dead one does. Operators must reach it, so we changed the wallet instead.
