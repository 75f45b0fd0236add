# What the pooled path lost

> **Since this was written:** passes are no longer on offer. [A beat's requests](beat-of-requests.md) check theirs together.

**The problem.** Of 50,000 payments offered a second, e59a708 had paid about 47,000 and e1dfa224 about 27,000, each with its own drill. Nobody knew why.
We found three causes, each the price of a fix, and won back a part. We did not repeat the 27,000 itself. **Neither 60,000 lone payments a second nor 170,000 in batches is held.**

*Quiet* is a 32-core machine that ran nothing else, with two cores for each node. *Busy* is eleven cores shared with much other work. Builds ran in turn.
*Before* is the commit `store: cache any row that entries read again, and not only marks`.

## A second signature

A receipt now shows its balance only to the bearer of a pass, so the Go client sends one with each order. The node checked it alone, and the order with others.
The client also signed a new pass whenever it was made anew, and a node remembered fewer passes than a region has members.

Now an order's pass is on offer while the order is in the log, and the first request that needs its own checks up to 32 (`api/passchecker.go`). Nothing waits for company, and a forgery costs its
neighbours one wasted check at most. The client repeats its pass as the wallet does, and a node remembers 262,144 to 524,288 of them.

*Busy*, `steady --scale 0.2 --rate 7000 --for 5s`, µs for a payment by the five nodes' profiles. In so short a run few passes come twice, so the gain is the joint check's.

| | Making the verdict, with its pass | Everything |
|---|---|---|
| e59a708 | 0, 1, 1 | 332, 430, 385 |
| e1dfa224 | 51, 56, 44 | 434, 489, 402 |
| Before | 53, 58, 51 | 407, 449, 379 |
| **Checked together** | 26, 32, 28 | 393, 433, 394 |

The gain is lost in the noise of the last column. We did not check readers' passes together: one reader's turn would be charged for a crowd of strangers.

## A dearer request

`peak` sends by bare connections and shows no pass, so the above is not its loss. We learnt that only from its profile, having guessed otherwise.
*Quiet*, `peak --scale 0.5 --rate 70000 --for 8s`:

| | Paid a second | |
|---|---|---|
| e59a708 | p99 1,103, 459 and 792 ms | By those backlogs, about 62,000 to 66,000 |
| Before | 39,716, 49,285, 50,096 | |
| Passes checked together, in the nodes alone | 47,180, 47,892, 51,832 | No gain, as we should have known |
| And the client's changes | 47,806, 50,330, 48,364 | At 50,000 offered, once: all paid, p99 591 ms |
| And no marks or following backup | 48,140 | One run. They cost nothing that shows |

One profile of each, in µs for a payment, with its tenth of a read:

| | e59a708 | Now |
|---|---|---|
| Serving connections, with handlers | 72 | 99 |
| The order's signature | 26 | 28 |
| Applying it five times | 19 | 23 |
| All | 138 | 180 |

So two thirds of the loss came when [the express](express.md) gave way to [a server for phones](connections.md). It has no one place: parsing the payment is 8 µs, and nothing else that we could
change is over 3. Holding 60,000 needs about 150. Comparing digests and daily limits are not among the profile's first lines, but the drill's members have no limit.

## Batches share one core with reads

*Quiet*, once, `peak --scale 0.5 --batch 256 --rate 170000` paid 56,617 a second, with the nodes at 1.6 to 1.8 cores. Reads and batches together get [half of a node's cores](scheduler.md), and reads
come first. The drill's 17,000 reads a second took about two fifths of all the time. Turns filled only three fifths of their one core; we suspect readers who hold it while they wait for the store's lock.

As a trial we let them have both cores. *Busy*, 90,000 offered for 4 s: 26,225 and 39,230 became 31,460 and 50,698. It was never committed, since a payment would again wait behind two long turns.
Nor would it reach the aim. A batched payment costs some 27 µs for its signature, 23 to apply and 19 in reads, and 170,000 a second leave it 55 in all.

## Applying

Half of it is waiting for memory. `BenchmarkAged -payments 2000000`, *busy*, old and new at the same moment; µs for a payment at 256 a commit:

| By itself | Old | New |
|---|---|---|
| Accounts are fetched ahead by the processor's own instruction, with payees' keys and names | 5.72, 5.09, 5.13 | 4.92, 4.43, 4.37 |
| Recent ids lie in a table whose cells can be fetched ahead, and not in Go's map | 4.89, 4.18, 4.96 | 4.28, 3.70, 4.30 |

That is a quarter together, or about 6 of the 180 µs. Neither was in the *quiet* runs. At two payments a commit the first changed nothing.

## What failed: waiting for a connection

What finds the Go client's pool empty goes by HTTP/2, and in one overloaded profile that was most requests. So we had a request wait, once the pool was large enough to keep a near node busy, and had a small pool grow
faster under a backlog: `client: wait for a pooled connection when the pool can keep its node busy`. *Busy*, the same nodes, `steady --scale 0.1 --rate 25000 --for 5s`:
14,226, 10,821 and 9,589 a second became 5,606, 16,885 and 12,466. That shows nothing, so it was taken out. A quiet machine might judge otherwise.

## The cold start, by arithmetic only

[Its 39 s](scale.md#a-cold-start-waits-for-small-reads) were not worked on. A start reads the whole kept log, which is 256 MiB, and up to 128 MiB of the open volume: four of the ten seconds at 100 MiB/s, before any row.
And the drill's ids are random, so each costs a read, and its 4,000 a second are all that such a disk can do. A shorter replay would therefore not be enough. That needs dated ids, which our own clients make, or a filter for the base.
