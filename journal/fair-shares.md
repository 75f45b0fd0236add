# Fair shares of reads, of the bulk lane, and of the disk

## Why three reads had no answer

[The hostile flood](hostile-flood.md#all-at-once) broke the promise `reads` with seed 378527865992. Its record shows that the median read was as slow as
the median payment, which the busy machine explains. But reads had a tail of their own, which payments lacked. The nodes' logs have no election after the first, and no warning.
The record does not say which node a read went to, so the rest comes from a later run, with each slow read's waits logged.

The slow reads had mostly gone to node 1, where twenty members ask for pages that they never read. Four things were wrong.

1. **Reads were served in order of arrival,** from a queue of 4,096 that those members kept full.
2. **A read held one of 128 places while it waited for the region,** and for a core. Honest reads waited up to 3.8 s for a place, in the lines that we sampled.
3. **"Half the cores" was half of the machine's,** and not of the process's. Six readers ran on two threads, so the real queue was in Go's scheduler.
4. **The client waited three seconds** before it tried another node, since node 1 still answered payments. That left time for one more attempt, which often went to node 2, the other one under attack.

**Our first guess was that the first was all.** We made the queues fair, ran again, and lost seven reads. A fair share of the places is six, and they were spent on waiting. Only then did we log the waits.

## What changed

`lobby.Queue` is a semaphore with start-time fair queueing, on two levels. It replaces four queues that went by arrival, and adds one.

| What is shared | Among | And then among |
|---|---|---|
| The cores for reads, and each of the API's gates | Hosts, since anyone can make keys | Keys |
| The window for heavy orders | Payers | |
| The core that screens slices, and the way from there to the log | Source regions | |

It shares time and not turns. With equal turns, a host of many members would get one cheap read for every twenty pages of a megabyte. No turn counts for more than 10 ms,
or whoever held one while the process was stalled would wait twenty times as long as the stall. A full queue drops the newest request of whoever has most.

A read now waits only for the region and for one turn at a core, which it keeps until its answer is encoded. The Go client repeats a member's read at another node after 750 ms.
The ledger keeps what a statement says of waiting exports in a small row, so no read parses one. A statement whose author is over its limit is turned away on its first bytes.
The leader's bulk queue still goes by arrival. It knows nothing of senders, and each node puts only a few proposals in it.

## The runs

All are `drill flood --hostile --scale 0.1 --rate 2000 --force 1 --for 100s --no-pin --seed 378527865992`, once each, on twelve cores that other work shared.
The load differed, so the times do not compare well, and the run that passed had the least of it at the end.

| System | Load average | Reads unanswered | Reads' p99 | Payments' p99 | Drain |
|---|---|---|---|---|---|
| Before | about 70 | 3 of 19,792 | | | 100 s |
| Fair queues only | about 100 | 7 of 19,776 | 3.4 s | 1.5 s | 101 s |
| And the process's cores, with waits logged | 120 to 160 | 4 of 19,794 | 2.7 s | 1.0 s | 64 s |
| All four mended | from about 120 down to 60 | 0 of 19,825 | 1.1 s | 0.6 s | 49 s |

The third also broke `attacks`, through a fault of the drill: its honest officers had not learned to name the order that theirs replaces. We stopped one more run after half a minute, to mend that.

We then ran `drill flood --hostile --for 60s` once at full size, pinned to 14 cores that other work shared (seed 302675380576). Every promise that it tries was kept. Thirty million certificates
drained in 64 s, and all 24,280 reads were answered. Payments' p99 was 326 ms, reads' 954 ms, and no node passed 1,343 MiB. The drill reported itself starved, being late for 1.2% of its payments.
An honest till was told "unavailable" for 30 of 480 feeds, which we have not explained.

**Why the earlier checks missed it.** The gate's test asked whether one key could fill it, and twenty keys can. The pages' attack alone left reads slow and not unanswered,
and no test had a light sender arrive behind a heavy one.

## A budget for a region's purses

A captured region may open 100,000 purses in another, and each had a member's budget. Now all of one region's purses also draw on one budget, as large as that of its cargo:
8 GiB at once and 256 KiB a second, or 16 MiB and 1 KiB a second while disks are low. It is counted at apply and acted on before the log, like the others. The cure begins a new one.

[We had turned this down](review-bridge.md#left), because one traveller could hold up the rest. While disks have room one cannot, as a purse's own budget is the smaller; two can.
A smaller allowance for every purse would not do, since 100,000 times any useful allowance is still a disk. So the alarm names the region, others name the
heavy purses, and a purse whose budget a registrar has raised is left out.

Revocations, cancels and sending a purse home pass if they would take effect. That would be a way round: home can load 0.01 and send it back for ever. So while the shared budget is spent,
what home gave cause for is charged to its cargo, and the loads stop.

## Left

- Someone with many addresses gets many shares, and someone behind the same router as a member can make keys until that member's share is small.
- A batch counts as its first order's payer, and a slice is screened as from the region that it names. Neither is verified by then, so a forger can join an honest sender's line, which is then as it was before.
- A slice waits for its turn in the same line as those of its region that went before, however urgent its records.
- The pages keep their own rule for trying another node.
