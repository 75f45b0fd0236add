# The backlog

[The door](door.md) counted all hedges as one host, and shed any dial that had waited. With two nodes down that left thousands unpaid, and a stall still outlasted itself.

Figures are from a 32-core AMD EPYC that ran nothing else, with two cores a node, `--lines 0`, and **one run each**. Its host did run other things:
*withheld* is the core-seconds for which it kept the machine waiting. Three nodes have so little to spare that this matters more than most of our changes.
The cost of a phone and the pacer also changed between the rounds, so compare only within a round.

## The trace

We read every node's metrics each second, beside each phone's scan and tap. In `flood --phones --scale 0.2 --rate 4000 --down 2 --down-for 15s`, 8,081 went unanswered.

| While two were down | |
|---|---|
| Cores in use, of six | 5.8 |
| Handshakes a second, done and shed | 1,900 to 5,200, and 1,700 to 9,200 |
| Their mean wait | 16 to 55 ms, in which a wallet hedged again |
| Imports a second, at the most | 50,000 to 240,000 |

1. Two phones in five could come in only by a hedge, and hedges together had the share of one phone. Theirs were the scans that gave up.
2. Imports did not stop. The pacer went by the mean wait of all turns, and most turns are payments', which never wait. It now goes by [the longest](pacing.md).
3. A wallet whose hedges were reset waited a second, and then three each time, and spent some of those tries on the dead nodes.
4. After a stall, every first dial was reset, so stalled phones too came back only as hedges, by lottery. An order hung up its own first copy after eight seconds, and joined them.

## The design

A phone should have one dial that will be served, and no more. So a first dial is never refused. A hedge is then needed only if that went to a node which is down or slow.
A node cannot see that, but it can see its own backlog: while that is short a hedge is most likely needed, and once it is long the hedge is most likely needless.

Dials wait in one adaptive LIFO queue. [Plain LIFO had failed](door.md#why-a-stall-feeds-itself) since it served hedges, and dropped first dials. A wallet whose hedge is reset
asks again after its back-off, which quick steps no longer advance.

Gone are the redials' group, their patience, the handshakes' patience, and the reset of old first dials. The scheduler now sheds only orders.

## Two nodes down

The same flood, with `--down-for` 15 s in the first two rounds and 11 s in the third. From the second on, members stop paying 25 or 20 s into the flood, so no drain was timed.

| Round | | Unanswered | Worst window, ms | Withheld |
|---|---|---|---|---|
| 1 | Before | 8,081 | never | 1.3 |
| 2 | The backlog, and imports that stop | 0 | 12,562 | 0.7 |
| 2 | And a DNS that drops a dead node in three seconds | 0 | 2,859 | 0.5 |
| 3 | No DNS. Wallets ask again soon, and phones are cheaper | 0 | 5,784 | 14.6 |
| 3 | And handshakes yield to the network | 0 | 12,341 | 11.0 |
| 3 | And hedges are refused behind 32 dials a core, not 128 | 0 | 15,448 | 101 |
| 3 | **Yielding, 128, and hedges at 100, 155 and 210 ms, not 120, 160 and 200** | 0 | **348** | 0.4 |

The last row is the only undisturbed run of its round, so **it does not show what either the yield or the wider steps gained alone.** It refused almost no hedge, and after the failure's first seconds made 4,100 handshakes for 4,000 phones.
We kept both by reasoning. A busy Go process looks at the network every 10 ms, so a hedge's two round trips could outlast a step of 40 ms, and bring on the next.

The DNS was played by the drill, which checked each node once a second and gave phones only those that had answered. That is the most that steering could gain: real resolvers and browsers keep an answer for far longer.
It removed the wasted dials after the first seconds. But the worst window is the failure's own, in which 1,600 taps a second need a new handshake, and no DNS helps those.
So we built no DNS server.

The target of 300 ms is missed. In the failure's first four seconds three nodes need about 5.5 of their six cores, and one phone in 25 has waited 210 ms before it reaches any of them.

## A stall

`steady --phones --scale 0.5 --rate 4000 --freeze 5 --stall 10s`, for 32 or 34 s.

| | Unanswered | `recovery_s` | Withheld |
|---|---|---|---|
| Before | 95 | 16.5 | 4.3 |
| The backlog, with stale dials newest first, on a fifth of the cores | 27,035 | 15.3 | 187 |
| The same, in the third round | 60 | 13.5 | 2.6 |

In the last run the stalled dials were all greeted 17 s after the thaw. New scans had a p99 under 300 ms from the second second to the sixth, and then the orders came.
At 7,600 orders and 4,000 handshakes a second the nodes used 9.7 of their ten cores, so the region holds about 6,000 whole payments a second.
To answer everyone within 15 s takes 7,700. **No admission can meet both targets on these cores.**

The 60 were most likely the oldest, which newest-first kept until their wallets gave up. So stale dials now go oldest first, and on a seventh of the cores, which is nearer to what is spare.

## The market

`market --phones` took 2.47 s before, and 3.04 and 2.73 s in the second and third rounds. Scans' p99 fell from about 1.5 s to 1.05, but with a silent leader taps' p99 rose from 0.44 s to 1.3.
The nodes were idle meanwhile. A wallet timed its tap's hedge by its scan's wait, and a first dial that is kept can wait for most of a second. A tap now goes by the median of the waits that the device remembers.

## Left

- **The last three changes have no sound measurement:** stale dials oldest first, their seventh of the cores, and taps timed by the median. In our one round with them the host withheld 736 to 975 core-seconds of each run.
  The market, `--down 2` and `--fail pause` did not end within 115 s. The stall left 82,162 unanswered, with nodes that got under half of their cores and spent three times as much on a payment.
- A wallet that remembers a node by name looks like a hedge for five minutes, so a crowded node refuses it. It reaches the front door on its sixth try.
- Tills come back by name, and so wait until a stall's backlog is short.
