# Payments go first, outside the flood

Local payments' p99 was 21 ms beside 30 million imports, and 650 to 900 ms in `limbo`, which moves a sixtieth as much. We had put
that down to twenty nodes sharing the cores. It was nearly all the product's doing.

All figures are from 16 cores of a 32-core machine whose other half was busy, at a load of 14 to 58. A *trial* was stopped before the checker ran.

## Behind a batch

`--series` showed that the worst seconds were those in which the drill made exports (p99 300 to 560 ms) or cancels (over a second), and
that a second with neither had 7 to 15 ms. It sends 32 requests of 512 orders at a time, as a few gateways might, and a node put them in the
same queue as a lone payment. So a payment waited for 16,384 orders. There were four cures, and we found the need for the last two only after the first two.

1. **Old roots cost less** (2042b15). They were three eighths of all applying in `limbo`: each cancel, and each outcome, read the stream's kept hashes
   from Pebble. The ledger now remembers them. In the profiles of the first 20 s, roots fell from 39 core-seconds to 8, though the later one holds fewer cancels.
2. **A heavy request waits for room** in a window of its node's, and has its own queue for signatures (`node/heavy.go`). The first window, of
   1,024 local payments (5b019fe), could not hold `peak --batch 256 --rate 110000` in either of two trials. Those are limited by signatures and never
   pile up in the log, so they now count for little (2f58119). In three alternating trials the p99 was 224, 248 and 325 ms, against 220 and 362 with no window.
3. **A batch that is slow to apply takes the bulk lane** (1450319), like an import. With the window alone the tail was several times what the window could
   explain. We take it that five full windows keep the quickest nodes applying without a pause while a slower one falls behind; we did not trace it.
4. **The Go client keeps lone orders apart from batches** (69d8ab4). It counted both against one limit for each node, and judged a node's delay by both.
   Once batches waited longer, lone payments waited behind them in the client, and the third cure alone made the p99 during cancels worse.

To tell the product from the drill, we changed `ebb` for these trials so that 4,000 payments a second run while it makes 300,000 exports
and cancels 40% of them. The region had two cores a node and no proxies. Each cell is **seconds taken / payments' p99 in ms**.

| | Making exports | Cancelling |
|---|---|---|
| Before | 4.3 / 438 | 9.8 / 1,315 |
| Cures 1 and 2 | 4.9 / 135, 4.8 / 206, 5.4 / 165 | 5.4 / 206, 5.5 / 205, 6.2 / 220 |
| and 3 | 7.8 / 72, 9.0 / 125 | 10.1 / 677, 10.5 / 714 |
| and 4 without 3 | 5.4 / 73, 5.2 / 66 | 5.8 / 79, 5.7 / 69 |
| **All four** | 8.3 / 23, 8.0 / 19 | 8.6 / 21, 8.4 / 16 |

The bulk lane is a trade: a region takes 37,000 batched exports a second, where it took 70,000, and a member waits a twentieth as long.

`limbo` itself, with every promise kept:

| | p99, ms | Worst window | Settled, s | Making the exports, s |
|---|---|---|---|---|
| Before | 703, 864, 833 | 1,023, 1,283, 1,014 | 5.0, 4.6, 3.9 | 9.4 and 8.2 in the last two |
| Cures 1 and 2, in their first and second forms | 84, 200 | 174, 402 | 3.7, 4.5 | 12.3, 12.9 |
| All four | 41, 37 | 59, 47 | 4.1, 3.9 | 17.1, 15.8 |

The rest, above the 16 to 40 ms of a pinned region, is probably the drill's. Its twenty nodes share sixteen cores with it, and all that they say to each other passes through its proxies.

## The ebb

Every flood has a source, and no drill had measured one. `ebb` has a region load two million exports on a drive and take in their outcomes, beside 4,000 payments a second.

Loading was harmless: under two seconds. Settling was not. One outcome closed 4,096 exports in one step, and two such were always in the log.
So a destination now writes an outcome for every 512 (06a6383). We did not build a source that settles part of an outcome, which would need a record of how far
it had got. The same commit writes rows in the order of their keys, which we expected to halve the cost; the profile shows little gain.

| One trial each, the first on a busier machine | Settled in, s | p50 meanwhile, ms | p99 |
|---|---|---|---|
| Before | 29 | 52 | 155 |
| After | 26 | 10 | 28 |

A checked run of `ebb --scale 0.5 --rate 4000` at 69d8ab4 settled one million in 20 s, with 27 ms in its worst window. The flood writes eight times
as many outcomes, and does not seem to notice. At `--scale 0.3 --rate 4000` it gave 10.5 s / 25 ms and 12.1 / 25, against 11.3 / 28 and 11.1 / 27.

On the store alone, settling an export takes 11 µs of processor time, nearly half of it in compaction. Giving the exports, the subtrees and the payers' lists files
of their own made that 10, in one run, and was not kept.

## A relay's leader

In the fourth run on 200 machines, an eighth of the largest region's leader's time after the heal went to sorting every stream in its hold, before each
parcel on each link. A link now asks only for the streams that it could carry (37f6808). That has not been profiled again.

## One stall in `steady`

We did not see the stall of 222 ms again. In three minutes of `steady` we had another process sync a small file on the same disk, 200 times a second. Payments took over
50 ms on six occasions, the worst 94 ms, and on five of them that process waited 36 to 71 ms too. All five nodes share one device here, so no majority can hide its stalls.
That makes the disk the likely cause, and does not say who kept it busy.

## What is left

- Settling runs at 50,000 to 80,000 exports a second, against over a million imports. Each rewrites one row and deletes another.
- Batches of exports or cancels share the bulk lane with imports, so during a flood they wait behind slices. That was not measured.
- A great many lone exports or cancels, or very small batches, are not held back. They are members' orders like any other.
- A source still accepts an outcome of any size, and settles it in one step.
