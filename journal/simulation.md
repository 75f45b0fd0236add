# Simulating whole networks

## The problem

The bugs that would ruin a currency need several rare things at once: a power cut inside a write, on a
node with an old disk, while a boat from last month unloads. Real processes meet such a case seldom, and
never twice.

## What was built

`internal/sim` runs two to four regions on one goroutine. The ledger, the store on Pebble, `consensus.Core`
with its real log, `node.Replica`, and the sealing, sorting and screening of cargo are the production code.
The goroutines around them (`consensus.Runner`, `node.Node`, the link's sessions, HTTP) are not in it; the
drills cover those.

Checking needs to know the truth at every moment, though any node may be behind or down. So each region has
a **witness**: a sixth replica that applies each entry alone, the first time any node applies it. That gives
three checks for the price of one:

- every node must apply the same entries, and reach the witness's digest whatever its batches, restarts and snapshots;
- the witnesses' histories, read line by line, must explain every balance, and land each export at most once;
- after every entry anywhere, balances plus money in flight must equal the supply.

Then everything is mended, and all orders must be answered and all exports settled. The product's two audits must
then agree with the witnesses. One run in four goes on to lose a whole region and restore it from a backup made in
the storm: it must be fenced, nothing may stay in flight after the trustees' reconciliation, and the audit must name
the very sum by which the balances then differ from the supply.

## Making it replay

Three things were not deterministic, and none needed a fork of a library.

| Source of chance | Cure |
|---|---|
| Raft's election timer draws on `crypto/rand` | Only leaders' rafts are ticked; the Core times elections with the seed's generator |
| Pebble's `CrashClone` walks a map while it draws, so a seed does not fix what it tears | Take the synced and the written image, and tear sectors ourselves |
| Pebble flushes and compacts on its own goroutines | With no write-ahead log, what survives a crash is what was flushed, and `store.Tiny` waits for each flush |

So crashes fall inside every write of the Raft log and its marks, but only between the store's commits and
flushes. Crashes inside those are in the store's own tests. `TestASeedAlwaysTellsTheSameStory` runs 24 seeds
twice and compares every event.

A seed costs about 0.6 core-seconds, a third of it signatures and key wraps, which are left in.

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

At b192fb3, 103,958 fresh seeds ran, with some three million faults. Six failed, all by one stall that is still open, and none by a
wrong answer. The soaks before it found five bugs in the product: see [final-check.md](final-check.md).
