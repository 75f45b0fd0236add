# A flood beside phones

> **Since this was written:** [one rule](yielding.md) has replaced the pacer. Before that, headroom and the floor [follow the members' wait](door.md#imports-by-the-members-wait). Lulls [went](poller.md#spare-threads-and-lulls), and came back as [pauses](member-wait.md).

With the pooled client a flood has a node almost to itself. Phones take 1.1 of its two cores first, and the flood must live on the rest. Unless a line says otherwise,
a figure is one run of `drill flood --phones` at full size, on a 32-core Xeon that was doing much else on its other cores.

## Pacing by what every node can spare

The leader's [window](pacing.md) keeps a payment from waiting behind imports in the log. But a phone waits for a core long before its order reaches the log, and on any
of five nodes. So each node reports the rate of imports that would leave some of its cores idle, and the leader keeps to the lowest (db6ce6b). It never goes under 50
entries a second, so no node can stall a flood.

With 35% kept idle, the flood sat on that floor: it had taken in under 60% of its first drive after 150 s. And still the worst window was 250 ms.

## The tail was garbage collection

Half of the seconds had a p99 of 30 to 40 ms, and the others 100 to 170. To see why, each node asked for a turn at a core every 10 ms, and logged its longest wait beside its collections:

| Longest wait in a second, ms | In most seconds | In one with a collection |
|---|---|---|
| `steady --phones --rate 4500` | 1–5 | 6–27, and once each 46, 105 and 170 |
| In the flood, with 20% kept idle | 5–25 | mostly 50–200, and up to 985 |

A handshake leaves much garbage, so each node collects every eight seconds or so. With 9,000 connections to mark, that takes a quarter of a second of one core.
Phones leave room for that. Phones and a flood do not, and the pacing answers too late and never falls below its floor.

## What was tried

| | Result |
|---|---|
| Accounts without pointers (de7f985) | Less to mark. Not measured alone |
| Collect before Go would, so that requests do less of the marking | Their share fell from about 190 ms a collection to 100. No gain that we could see in the p99 |
| And give up the [two spare threads](flood-speed.md#the-tail-was-the-scheduler) meanwhile | Their share fell to 45 ms. But with 20% idle the flood's worst window was **422 ms** |
| No spare threads at all | 4% to 8% less processor time. Not tried in a flood, for which they were added |
| **And a lull:** a node gives notice, the leader lets no import in, and the other nodes collect then too | **159 ms**, over the flood's first 50 s |

The lull costs the flood about half a second in eight. Without the others joining in, it would cost five times that. A leader grants lulls for half of the time at most.
A node with few connections leaves collecting to Go, as before.

## On a quiet machine

Three alternating runs of `drill flood --phones --give-up 150s`, on a 32-core AMD EPYC that ran nothing else. Every promise was kept, nobody went unpaid, and no feed was dropped.

| | 35% idle, no lulls (b5b3ee5) | 20% idle, lulls (7551a82) | Target |
|---|---|---|---|
| Worst window's p99, ms | 338, 265, 386 | 188, 189, 136 | 100 |
| p99 of the whole run | 271, 208, 181 | 127, 125, 90 | |
| Till's p99 | 122, 87, 85 | 75, 74, 51 | 100 |
| Home screen's p99 | 246, 208, 166 | 82, 87, 60 | 300 |
| Two fifths of the first drive, s from the drill's start | 163, 159, 158 | 136, 135, 124 | |
| Unloaded, s | 163, 164, 162 | 158, 157, 151 | 90 |
| Memory, MiB | 1,171, 1,161, 1,163 | 1,375, 1,393, 1,388 | 2,048 |

Members stopped paying after 150 s, so all six would have taken longer still. Both targets of the main job are missed.

- **The drain** is bound by the leader, at 1.6 cores against the followers' 1.5. Phones take about 1.1 of each. By subtraction the flood costs some 60 core-seconds a node, so
  90 s would need the nodes nine tenths busy. It wants a cheaper flood, or fewer phones at the leader.
- **The tail:** most seconds have a p99 of 40 to 60 ms, and one in three or four has 100 to 280. That is more often than a lull. We have not traced these. Candidates are nodes that
  miss a lull and call their own, the closing of a volume, and the store's flushes.

## The other drills

One run each at 8903b72, on the same kind of machine. Every promise was kept. All but the last miss their targets.

| | |
|---|---|
| `steady --phones --for 30s` | p99 114 ms, 1.79 ms of processor a payment, and two needless elections. The load too cost a third more than usual. Before volumes and the failure detector, one run on the Xeon gave 33 ms and 1.39; after them, 68 and 1.54 |
| `market --phones` | Bursts of 1.47 s when calm, 1.75 killed, 1.67 paused, and 2.13 deaf or mute |
| `peak --phones --rate 6000 --for 20s` | Not held: p99 919 ms, and 105 unpaid |
| `flood` | 36.9 s, and 29 ms in the worst window |
| `peak --rate 50000 --for 20s` | Not held, but the host withheld 5% of the machine's time and the load was starved. It was held at aaa64f2, on the Xeon |

## Wrong guesses

- We first compared ways to collect by the clients' p99 in `steady`, two drills at a time. The load had too few cores, half of the runs collapsed, and they decide nothing.
  They do show that near its limit a region that falls behind stays behind for many seconds, as phones try again.
- Six more runs, one for each way, differed less than the host did. Giving each of the five nodes its own way in one run, with the probe, answered in a minute.
- We took headroom for the cure, and it was the wrong one: outside collections, a node at four fifths of its cores has short queues.
