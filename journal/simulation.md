# Simulating whole networks

> **Since this was written:** it also judges [the time](time.md), [foreign disks](lineages.md), [whose key a node takes](peers.md)
> and [corrections after a restore](recovery.md#what-the-simulation-does-now).

## The problem

The bugs that would ruin a currency need several rare things at once: a power cut inside a write, on a
node with an old disk, while a boat from last month unloads. Real processes meet such a case seldom, and
never twice.

## What was built

`internal/lab/sim` runs two to four regions on one goroutine. The ledger, the store on Pebble, `consensus.Core`
with its real log, `node.Replica`, and the sealing, sorting and screening of cargo are the production code.
The goroutines around them (`consensus.Runner`, `node.Node`, the link's sessions, HTTP) are not in it; the
drills cover those.

Checking needs to know the truth at every moment, though any node may be behind or down. So each region has
a **witness**: a sixth replica that applies each proposal alone, the first time any node applies it. That gives
four checks for the price of one:

- every node must apply the same entries, and reach the witness's answers and digest whatever its batches, restarts and snapshots;
- the witnesses' histories, read line by line, must explain every balance, and land each export at most once;
- after every entry anywhere, balances plus money in flight must equal the supply;
- a small model, which learns only from accepted orders, holds later lines to them: revoked keys, frozen and closed accounts,
  recoveries, refunds, allowances, caps on inflow, and who the trustees are.

Then everything is mended, and all orders must be answered and all exports settled. The product's two audits must
then agree with the witnesses. Some runs go on to worse:

| In | What happens | What must follow |
|---|---|---|
| 15% | One node's ledger takes an order that no other sees | All four peers find that its digest differs. Emptied, it heals |
| 10% | All five machines of a region go back, marks and all, to before some trade, and most trade on through another storm | Both ends halt, with evidence that verifies, and no other pair does. Nothing crosses a halted stream. Local payments go on |
| 25% | A region is lost, and restored from a backup made in the storm | It is fenced |

After either of the last two the trustees follow the runbook. Nothing may stay in flight, and the audit must name the very sum by
which the balances differ from the supply. With that booked the regions trade again, and conservation is checked at every entry as before.

## What running it for years adds

A feature that is in the workload and has no check of its own can only break conservation. Each now has one. Of 36 bugs planted to try the new checks,
33 were caught, all within the first 40 of the fixed seeds; three of them are kept as patches. `make test` demands that its seeds reach every case.

In 1,129 seeds at 4234328 (`go run ./cmd/sim --first 335244760000000 --seeds 1129 --for 1h`), all of which passed:

| Case | Times | Case | Times |
|---|---|---|---|
| A fork found and reconciled | 125 | A corrupt store set aside | 829 |
| A stream halted | 516 | A bit flipped in a log or a mark | 995 |
| A loss booked | 364 | A stray replica found and healed | 160 |
| Former trustees turned away | 1,247 | A node restored from a verified backup | 934 |
| A forgery with three retired keys | 363 | A dead node replaced | 346 |
| A slice of an earlier epoch taken in | 224 | An old disk during a replacement | 102 |
| An allowance topped up | 2,100 | A rolling restart | 1,356 |
| Imports held by a cap | 771 | A sunk drive unloaded ninety days late | 955 |

The check of halted streams found a bug in its first hour: a request to send a purse home locked the money into one.

The other three went unnoticed in some 140 seeds each. Two took out one of the several ways in which statements show up a rollback, and
the others still found it; without the peer's statements altogether, the fourth seed fails. The third took out the check for a log that
begins after its store ends. One of the 33, refunds that are not added up, first needed a workload that refunds a payment twice, and now has it.

**Left out.** A store is damaged only while its node is down, and in every table at once, since Pebble's goroutines decide which rows lie in which.
The verdict is the store's own, but setting it aside is the harness's imitation of `node.Open`; the storm flips bits under running nodes. A replica
goes astray only while nobody pays. Faults stay within two lost disks, so no run needs `dismiss`. CSV, hledger, `status` and newer formats have
no part here: only the search for a range of dates does.

## Making it replay

Four things were not deterministic, and none needed a fork of a library.

| Source of chance | Cure |
|---|---|
| Raft's election timer draws on `crypto/rand` | Only leaders' rafts are ticked; the Core times elections with the seed's generator |
| Pebble's `CrashClone` walks a map while it draws, so a seed does not fix what it tears | Take the synced and the written image, and tear sectors ourselves |
| Pebble flushes and compacts on its own goroutines | With no write-ahead log, what survives a crash is what was flushed, and `store.Tiny` waits for each flush |
| The id index merges on its own goroutine | A Tiny index has one merge at a time, and Apply waits for it. With `store.Config.AwaitMerge`, so do a start and an install |

So crashes fall inside every write of the Raft log and its marks, but only between the store's commits and
flushes. Crashes inside those are in the store's own tests. `TestASeedAlwaysTellsTheSameStory` runs 24 seeds
twice and compares every event.

That test found the fourth, on a busy machine. Twelve runs of its seed at once told two stories, which parted while a
restarted node was copying a peer's ledger. A copy links any id file that the node already has, so it took fewer steps if the
merge that its start had begun again happened to be finished. Only the simulation waits there: a real node should start at once,
and the store's own tests should still crash and close in the middle of that merge.

With volumes and repairs a seed now costs about 3 core-seconds. Before them it cost about 0.6, a third of it signatures and key wraps, which are left in. The cases above added 30%: 241 core-seconds
against 185 for 200 seeds, side by side on a very busy machine. Forks were then made rarer, from 15% of runs to 10%.

## Wrong guesses

Of the first 445 seeds, 29 never recovered. I took them for the harness's fault: clients that retry without
backing off, against a log set to one proposal a round. Before changing the clients I read the leader, and
found that it really did queue every repeat of a batch it already held, and went on working for senders who
had given up. Fixing those two in the product cured 28 with the clients unchanged, one of them by way of a
status message that hid the need to vouch. A slow disk would have caused the same collapse in earnest.

Three times the harness was wrong, and was corrected:

- It sent notices through the bulk lane; a node sends them through the urgent one (seed 299).
- A power cut could lose the *synced* contents of a file whose new name was not yet synced, which no file system does (seed 2413).
- In the calm, boats sailed every second whether or not the last had been unloaded, 40 times. Now each waits to be unloaded, and 20 must be enough (seed 2054).

The last two gave up more than they needed to, and the last had another cause: see [changed-tests.md](changed-tests.md).

## The soak

At b192fb3, 103,958 fresh seeds ran, with some three million faults. Six failed, all by one stall that has since been cured, and none by a
wrong answer. The soaks before it found five bugs in the product: see [final-check.md](final-check.md).

## Two gaps in the witness

Seed 4433791831240378298 failed since a restored region remembered a date that only its lost machines' clocks had reached. The witness now keeps those clocks too.
Seed 8318550870891814913 failed since an empty treasury lent 58 for two adjustments. The ledger books that as held twice, and the witness had counted only corrections. Both sums are still compared exactly.
