# One scheduler

## The problem

A node protected payments with a gate for reads, another for feeds, queues for checking passes, vetting and screening, and a channel for heavy
orders. Each had been added after one failure, and each knew nothing of the others. Work was counted in slots, in records and in bytes. The simulation ran none of it.
Handshakes, which are a third of what a phone costs, went through none of it: under [4,000 phones a second](phones.md#the-starting-figures) a node
spent its cores greeting phones whose payments it then turned away, and about 40% went unpaid.

## The design

`internal/limit/schedule` hands out turns at the cores, and charges each by the time that it took. [The architecture](../docs/design.md#overload) has the classes.

| Choice | Why |
|---|---|
| Shares that halve from class to class, not strict priority | With strict priority a stranger who can make urgent work starves all below it. With shares, whatever needs less than its share hardly waits |
| Time measured, not priced | A price list goes stale, and an attacker looks for the item that is too cheap. Prices remain only for what enters the log, which must be judged before it is applied |
| Handshakes after payments | An overloaded node finishes what it has begun, and sheds a phone before it has spent anything on it |
| Long jobs get half of the cores | A turn is never cut short, so two long reads would hold both cores |
| Patience, cut to a twentieth once a queue has stood for a second | A burst, as in `market`, is worth queueing. Overload is not. The idea is CoDel's |
| No clock, lock or goroutine in it | A tenth of the simulation's seeds run it under crowds. 1,247 seeds with crowds throughout passed |

**A wrong guess.** Classes were first ordered by the virtual time at which their next turn would start. All that had just begun to wait were then
equal, and an import could pass a payment. They are now ordered by when that turn would end.

## Against what it replaced

Three alternating runs of 1b4fabc and 6e94012, with the pooled client, on a 32-core machine that ran nothing else. The second commit also has the [new server](connections.md).

| | Before | After |
|---|---|---|
| `flood --scale 0.4 --rate 4000`, worst window, ms | 28, 23, 21 | 21, 20, 20 |
| drain, s | 14.3, 12.7, 11.8 | 12.8, 12.6, 12.1 |
| `limbo --scale 0.3`, worst window, ms | 23, 23, 25 | 25, 24, 24 |
| `market`, slowest burst, s | 1.15, 1.14, 1.16 | 0.92, 1.02, 1.06 |
| `overload --scale 0.3 --rate 50000 --for 12s`, goodput | 42,448, 40,048, 40,406 | **34,986, 34,897, 36,794** |

Three of the six runs of `limbo`, one before and two after, failed. The same failure here was [a bug in the client](bugs.md), which gave up an unloading when the
region's time jumped. So those three have no verdict.

It lost an eighth of the goodput in overload, and we did not find where. After [connections were charged for junk](review-stranger.md), one run on another machine went from 37,000 to 48,000.
We kept it for the phones, which the old parts could not carry at all.

## What was missed

We aimed for half the constants, and did not get there. Counting the named numbers in the files that admit and pace work, there were 46 at a1a3f09 and are 50 now.
The server has 23 more. Six mechanisms went, but pacing by every node, and the limits that `net/http` used to keep for us, came.
