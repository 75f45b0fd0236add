# The backlog

**[Taken out](unreleased-work.md) before a release:** the weight of a member's wait while nodes are absent. The last resort stays.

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

The last three changes above have no sound measurement of their own: stale dials oldest first, their seventh of the cores, and taps timed by the median.
In our one round with them the host withheld 736 to 975 core-seconds of each run, and the stall left 82,162 unanswered.

## Two nodes down for a minute

Eleven seconds had hidden a collapse. `flood --phones --scale 0.5 --rate 4000 --down 2` left **13,373 unanswered**. The host withheld 398 core-seconds of that run and two others.

| While two were down, by three seconds | |
|---|---|
| Cores in use, of six | 4.9 to 5.8 |
| Handshakes a second | 2,400 to 5,700 |
| Hedges refused a second | 4,000 to 11,700 |
| The collector, in cores | 0.1 |
| Scans' median, and p99 | Mostly 50 to 90 ms, and never |

1. **The loss fell on the same phones.** First dials were served. Those whose first node was dead had no place in any queue, and drew lots every three seconds until they gave up.
2. **A refusal is not free.** In a profile it took about 50 µs, an eighth of a handshake. Each waiting phone kept causing them, so a deficit grew by itself.
3. **Stale dials shut hedges out of idle cores.** When the two returned, one node had 7,000 stale dials, let them in at their pace, and refused every hedge meanwhile.
   A node that is catching up sends its phones elsewhere, so those needed hedges too.
4. **The wallet made each refusal worse.** It grew its backoff twice for one. A tap could fill all three of its places with two dead nodes, by meeting the front door's under its own name.
   And after five seconds it hung up its oldest hedge, and never went back to that node, so a hedge that was served late was wasted.

We had also suspected the heap's limit, phones evicted between scan and tap, and the load's own files. The trace showed no spiral of collections, and the collapse began 20 s before the first eviction.

### What we tried

`flood --phones --scale 0.2 --rate 4000 --down 2 --down-for 20s --give-up 30s`, with a busy loop taking a fifth of each node's cores. The host withheld 5 core-seconds in all. One run each.

| | Unanswered | Worst window, s | Scans' median, ms | Handshakes a second |
|---|---|---|---|---|
| Before | 0 | 25.5 | 39 to 3,000 | 2,000 to 4,900 |
| Keep every hedge, and go newest first once any dial has waited 100 ms | 158 | 29.1 | 22 to 48 | 3,000 to 5,000 |
| Reads get an eighth of their share | 46 | 11.7 | 47 to 72 | 4,000 to 5,100 |
| Both | 32 | 27.8 | 22 to 55 | 3,500 to 5,500 |

Keeping every hedge filled each node with 6,000 to 10,000 dials, of which a phone has up to three. Reads took 0.4 cores with either share, so we put that row's gain down to chance. We kept neither.

### A last resort

Every node already hears from every other each second. While a minority is silent or catching up, the rest divide clients' addresses by a hash. A crowded node keeps the hedges of its share, and refuses the others as before.
So a phone again has exactly one dial that will be served, and reaches it after two refusals at most. Those dials wait behind first dials, whose phones would otherwise hedge too, and go oldest first.
They are not paced as a stall's are, since they are two fifths of the usual load. No message changed.

The wallet now gives up no copy, grows its backoff once, and allows a fourth copy after a refusal. And while nodes are absent, a member's wait counts four times over in [the pacer](lulls.md).

These runs had one core a node, shared with a busy loop, on a busy machine: `flood --phones --scale 0.04 --node-cores 1 --down 2 --down-for 30s --give-up 32s`. One run each. They had the pacer's change, and a wallet that keeps its copies. Kept hedges were still paced.

| | Phones a second | Unanswered | Worst window, s | Refused a second |
|---|---|---|---|---|
| No last resort | 1,900 | 600 | never | 1,400 to 6,900 |
| **A last resort** | 1,900 | 2 | 17.1 | 800 to 2,400 |
| No last resort | 1,400 | 0 | 0.6 | 0 |
| A last resort, and hedges refused behind 32 dials a core, not 128 | 1,400 | 0 | 3.8 | up to 1,000 |

Refusing sooner turned a short queue into seconds of backoff, so 128 stays. The pacer's weight was compared once, at 1,400 a second: scans' p99 between the failure's first seconds and the return was 231 to 608 ms without it, and 230 to 476 with it.
That is within the noise. What the wallet's changes gain alone was not measured.

### At full size

With all that, `flood --phones --down 2` kept up. From eight seconds after the failure the three nodes made 4,000 to 4,500 handshakes and 4,000 payments a second on 4.4 to 5.6 cores, and refused almost no hedge.
We stopped that run before its end, so it has no verdict. Its imports had stood still, which was [a bug in eviction](bugs/finished-phones-evicted-the-operator.md).

### Fewer refusals

In two runs of that round the host withheld about half of the nodes' time. With all five up, they refused 15,000 to 85,000 hedges a second and made under 5,000 handshakes.
`overload --phones --scale 0.5 --rate 6000 --for 27s`, before these changes, also reached 79,000 refusals a second. Its goodput was 5,516, `recovery_s` was 19.1, and 6 went unanswered, with a promise broken.
That was most likely `reads`: a scan that begins after the crush gives up within 30 s, while payments are being decided. With `--scale 0.04 --node-cores 1 --rate 1200`, on four busy cores that starved the load,
142 went unanswered, `reads` broke 142 times, and no other promise did. That run had all the changes here.

With a last resort, a phone that five hedges have not let in most likely has its place already. So a read then asks every eight seconds, and not every three. By count that halves the refusals of a phone that waits 25 s.
Our one comparison was a stall in which the load itself ran seconds late: 117,000 refusals and 3,822 unanswered, against 168,000 and 6,665.

### The whole runs

Three small changes came last, and none was measured alone. A connection is parked until its first request, since thousands that never brought one had filled the room for busy connections.
A scan whose dial is evicted goes back to that door, and not round five that refuse it. And [a host's waiting dials are evicted oldest first](bugs/silent-sockets-evicted-their-hosts-newest-dial.md).

One run each, with 67 core-seconds withheld in all. Both kept every promise. Neither had the later changes to the pacer's headroom and to collections.

| `flood --phones --down 2` | Scans' p99, by three seconds |
|---|---|
| The failure's first twelve seconds | 2.5 to 8 s |
| The rest of the minute | 0.23 to 2 s |
| The 54 s of catching up | 0.9 to 16 s, and **661 unanswered** |

The scans' median stayed under 75 ms throughout, and imports went on. `drain_s` was 224, and the largest node held 1,539 MiB. **The target of 300 ms is missed.**

`steady --phones --scale 0.5 --rate 4000 --freeze 5 --stall 10s --for 36s` left **nobody unanswered**, and the stalled were answered within 21 s.
From the second second after the thaw, new scans' p99 was under 50 ms, but for three seconds of 370 to 510 ms. Those had collections, on 9.1 busy cores. So `recovery_s` was still 12.2.

## Left

- **Scans give up while the two catch up.** The 661 were mostly six to twelve seconds after the return, and we did not trace them. A scan ends after six quick failures.
  A node sends phones away when it is half a second behind, but the others count it present within 2.5 s, so its share of hosts may then have no last resort.
  A node that is catching up also still makes a handshake for each phone that it sends away, which slows its catching up.
- **The return is as hard as the failure.** While a dead node boots it refuses connections, so its phones all go to the next address, and most likely so do the dials of phones that left long ago.
  At full size that made 6,000 to 9,000 handshakes a second for 20 s, with 4,000 dials waiting at one node.
- A node knows that another is silent only after two seconds. Until then no host has a last resort.
  A read has used up its five resets by 1.1 to 1.6 s, so it then waits with no place in any queue. In Chromium, with a silent front door and pretended nodes that reset for two seconds,
  three scans took 8.7 to 9.5 s, and one of three other reads gave up. Counting resets only after the first 2.5 s was not tried.
- A last resort goes by address. So the phones behind one carrier's NAT all have the same one, and all but one of their hedges get only what other hosts leave. That was not measured.
- With a node down and all others crowded, a phone whose first dial waits also gets a hedge kept, and costs two handshakes.
- With all five up, a wallet that remembers a node by name looks like a hedge for five minutes, so a crowded node refuses it. It reaches the front door on its sixth try.
- Tills come back by name, and so wait until a stall's backlog is short.
