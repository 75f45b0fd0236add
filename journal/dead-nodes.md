# Dead nodes

With two of five nodes silent, the worst ten seconds had a p99 of 1,072 ms at only 200 phones a second, and 2,021 ms for tills. An election takes about 70 ms. All the rest was the pages' own timers.

**At 4,000 phones a second the target is [still missed](#at-the-full-rate).** Every other figure here is from a busy machine, with nodes and load on the same few cores. A run whose load fell behind is marked †.

## What the sums allow

Two phones in five dial a dead node first. The front door is anonymous, so the first hedge may go to the same node, and the second to the other dead one. One phone in 25 needs a third,
which is more than the p99 excuses. So the third hedge must leave by about 200 ms. A scan hedges at 120, 160 and 200 ms, and a tap, which knows its node, at 160 and 200.

No news of which nodes live can replace that. Members who scanned in the four seconds before the failure are two fifths of its window, and their connections are already made.
So we did not build a DNS that names only healthy nodes.

A till cannot hedge, since it asks for nothing. Its node's death must be noticed within about half a second, or must not matter. It now keeps feeds at three nodes, of which one must be alive.
The two standbys carry no imports and beat once in ten seconds. They replaced the rule by which a till left its node when a rush of sales stopped.

## Four ways

`flood --phones --scale 0.03 --down 2 --down-for 10s` on three cores, in turn. At 120 phones a second the flood is most of the processor time, so only large differences in it count.

| | Worst window, ms | Tills' | Round trips | Processor, ms a payment |
|---|---|---|---|---|
| Before (one run) | 1,047 | 2,047 | 4.25 | 10.8 |
| **Hedges in steps, and standbys** | 261, †, 244 | 263, 815†, 239 | 4.28, 5.61†, 4.22 | 11.0, 8.7†, 8.9 |
| "web: try asking three nodes at once" | 352, †, 226 | 302, 256†, 82 | 10.7, 10.4†, 10.8 | 13.3, 12.2†, 13.8 |
| "web: try quick heartbeats in place of standbys" | 348, 248, † | 281, 255, 363† | 4.30, 4.26, 4.53† | 10.6, 11.0, 10.0† |
| "web: try a till's code that names its node", with the steps | 240, 241, 268 | 226, 238, 258 | 4.15, 4.14, 4.20 | 8.9, 9.4, 9.6 |

- Asking three at once makes four handshakes for every payment, on good days too.
- Five beats a second serve tills as well as standbys do. But by count they are 25,000 writes a second for 5,000 tills, where standbys make about 10,000 with the sales.
  And in the one starved run tills dropped 273 sound feeds, against none with standbys.
- The code's gain is within the noise, and only half of all payments have a code. Its first dial also bears a node's name, so a crowded node would take it for a hedge.

With only the leader hit, one run each at 120 phones a second on three cores gave 226 ms for `kill`, 347 `pause`, 314 `mute`, 234 `deaf`, 385 `cpu`, 77 `disk` and 161 `network`.
At 200 a second on eleven cores `pause` gave 202, `deaf` 188 and `cpu` 250. `mute` was not run again.

## What quick hedges cost

[Earlier hedges once sank the market](failure-detector.md#the-clients-own-waits). So a node now gives a hedge only the handshakes that first dials leave, and one `market --phones --scale 0.1` had bursts of 1.07 s at worst.

That does not make them free on cores that are already too few. These are `flood --phones --scale 0.03 --rate 1500 --down 2`, on eleven cores that others were using too. The load's own dials share those cores.

| Scans hedge at, ms | Unanswered | Processor, ms a payment | The load's lag at p99, ms |
|---|---|---|---|
| 120, 160, 200 | 2,170, 141 | 2.24, 2.30 | 2,068, 273 |
| 300, 400, 500 | 15, 0 | 1.92, 1.95 | 462, 42 |

The later steps cannot meet 300 ms with two nodes down, so we kept the early ones.

## At the full rate

On a quiet machine at 9aba65c2, one run of `flood --phones --scale 0.3 --rate 4000` had a worst window of 137 ms, with everyone answered.
One at `--scale 0.2` with `--down 2 --down-for 20s` **left 614 unanswered, with a p99 of 8.0 s.** The three nodes used 1.65 of their two cores, and a payment took 4.85 round trips.

That [was traced later](backlog.md). The likely cause is that two fifths of all phones then come in by a hedge, which is what a crowded node sheds first.
Next to try: a node that knows of a silent peer gives hedges their full share, and the later steps at this rate.

## A slow network

Each step is at least one and a half times the waits that the device remembers. The wallet did that before, but the drill's phones remembered nothing, though a phone with a warm cache has made earlier visits.
They now remember five, made over their own network before the load. So this gain is the drill's, and not the wallet's. A phone that has moved to a slower network still hedges its first scan.

| `steady --phones --scale 0.1 --for 10s`, one run each | Round trips, scan to receipt | Tap, median | Processor, ms | Worst window, ms |
|---|---|---|---|---|
| `--rtt 150ms --loss 0.02`, before | 8.02 | 1.09 round trips | 6.34 | 1,223 |
| The same, now | 4.23 | 1.05 | 5.79 | 1,631 |
| `--rtt 1ms`, before and now | 4.02, 4.00 | | 5.66, 6.10 | |

The tail grew, most likely since a needless hedge used to cover for a lost packet.

## A stall

A browser goes on with a dial that its page has given up. A node's queue holds 4,096, and the rest come back as repeated SYNs, which look new.
So each phone that waited left six handshakes behind it. It now leaves four, and one more for each three seconds after the first five. No fewer will do, since it takes that many to tell five silent nodes from two.

A scan used to give up after eight seconds. In `steady --phones --scale 0.05 --freeze 5 --stall 10s`, one run each, some were never answered before†, and now all were within 5.5 s of the thaw†. Recovery took 3.1 and 1.8 s.

We first gave a scan six attempts in 25 s. At full load the nodes' resets after the thaw used those up. Only attempts that fail at once now count, and they are spread over about seven seconds.
