# History in sealed volumes

At 130 million payments the whole ledger was one Pebble database. An emptied node had to copy all of it before it could vote, and so did each
backup; one bad block cost a whole disk; and nothing old could ever leave. All of that follows from one fact: applying the log might read
any part of history. So the aim was a line between *hot state*, which apply needs, and history, which only readers do.

Figures are from two cores of a busy 32-core virtual machine, before and after run side by side:

    taskset -c 0,1 go test ./internal/store -run - -bench 'Flood|Aged$' -benchtime 1x -v -payments 6000000

| | Tape in Pebble | Tape in volumes |
|---|---|---|
| 30 million imports, core-s | 9.1, 8.6 | 12.0 as first written; 9.9 with the marks cached |
| Applying a slice of 4,096: p50, worst | 0.75 ms, 5–13 ms | 0.99 ms, 28 ms |
| 6 million payments, each | 3.9 µs | 4.1 µs |
| Kept, a payment and an import | 163 B, 31 B | 170 B, 30 B |
| Applying 256 payments, worst | 8 ms | 43 ms |
| Restart, after the flood and after the payments | 1.8 s, 2.8 s | 1.1 s, 1.5 s |
| A member's newest 50 lines | 260–310 µs | 96–112 µs |
| Any 50 of a popular payee's | 440–550 µs | 139–146 µs |

What is kept is the mean of four quarters that ranged from 140 to 191 B, as Pebble and the id index held more or less garbage.

In `drill flood`, with five nodes of two cores each, one run a figure. The machine's other work moved them by more than the change did, so
the most that can be said is that the drain costs up to a sixth more:

| | Drain before, after | Worst window's p99 before, after |
|---|---|---|
| Full size | 27.7 s, 32.4 s | 18 ms, 22 ms |
| Full size, and the later one with other changes too | 36.8 s, 40.5 s | 38 ms, 28 ms |
| Half size, while profiled | 18.9 s, 18.0 s | 26 ms, 38 ms |

In the profiled pair, apply took 39.2 core-s of the five nodes before and 37.7 after. Saving pages and hashing the state took 4.2 more beside it.
Under `flood --phones`, writing, hashing and sealing the volumes is 1.5% of a node's time, and reading the pages for home screens 1.3%.

## Decisions

**Pages go straight to the file.** They could have stayed in Pebble until a volume was full, and been copied out then. That writes everything
twice, and the deletion would have to wait for the copy at a point on which all replicas agree. Instead full pages wait in memory, and
the flush that makes the rows durable first writes and syncs them. There is no new goroutine, and no second notion of what is durable.

**The log closes a volume,** by a proposal, and not a rule about its length. So nodes need not agree on the length, tests can make it one
byte, and a cut always falls between two entries, where "the state" means something.

**Exhibits, and not more hot state.** Besides replays, which the [id index](ids.md) deals with, five rules read history: a refund, a fork check,
a fork's evidence, a cancel of a waiting or stranded export, and the release of waiting ones. Each could have had a table of its own, but a refund
may name any payment ever received, so that table would be history again. Waiting for a missing volume inside apply would let an archive stop a
region. So such an entry changes nothing, says what it wants, and is proposed again with it. That is one mechanism for all five, at the price of
a second round through the log for a rare entry. A slice must match a hash in the hot state, since it can create money. The store panics
if apply touches a closed page, so every test with small volumes checks the rule.

**A volume has no index of accounts.** One would list some 300,000 accounts for each 750,000 payments, about 6 B a payment, and a search would
still have to find the right volume among thousands. The marks, which were a row for every 64 postings, now fold eight at a time into the tape
itself. An account keeps one row, and any posting is a few reads away.

**Balances are saved at each close, all at once.** That replaced the sweep, which saved a few at a time at points that differed between replicas.
A start needs nothing before the open volume, and the balances are under the seal. The price is the worst commit above: a pause of 20 to 40 ms
with 300,000 accounts, once in 128 MiB, which is every three minutes at 4,000 payments a second.

**The state's hash is computed beside apply, and may be lost.** It is a scan of all rows, about 0.1 core-s with 300,000 accounts. To make it
durable, a flush would have had to wait for it. A hash that is updated with each write, such as LtHash, needs no scan, but would put 2 KiB in
every commit and about a microsecond, by estimate, on every row. Neither was built. Labels are chained, so a later seal covers a volume
that a blackout left without one, and its root is in the rows from the moment that it closes.

**Settled records are shelved by the deferred work that was there already.** An export's row was some 75 B of hot state for ever. Once its
destination has certified and decided it, it goes to the tape with the other 31 under its kept hash. Only a prefix of a stream is shelved, so one
export that never settles keeps all later ones hot, and no rule needs an exhibit for them: a second outcome, or a cancel, is answered from the index alone.

## Wrong guesses

- **That the flood would get cheaper,** by sparing Pebble's compactions. There were hardly any to spare: [small target files](storage.md#following-the-flood)
  had already let pages be moved unread. What was added is SHA-256 of every page and slice, 0.9 core-s, and the state's hash, 0.7.
- **That reading an account's row of marks once in 64 postings would not show.** It was 1.5 of 12 core-s, until the rows of busy accounts were cached.

## What still grows in the hot state

By calculation, and apart from accounts and the id index:

| | |
|---|---|
| A volume | About 400 B for its label and seal, and 90 B of memory. The largest region closes some 700 a year |
| An export or control record | 3.6 B, for the hashes that proofs need and the place of its block |
| A slice received | About 250 B: its piece, its claims, and its hash |
| A refused import, a refunded payment, an officer's order | A row each |
| An account's marks | With the logarithm of its history |

An entry that wants a volume which no node can reach waits, and is answered "busy". For a release that holds up the deferred work behind it.
