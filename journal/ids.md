# Remembering every id

A payer picks any 128 bits, and the first answer is replayed for ever. So each payment looks for a random key among all
that came before, nearly always in vain, and then adds one. At 100,000 payments a second there are 20 µs of a node for
each, signatures included. The machine and the command are in [storage.md](storage.md).

The order and its receipt lie on the tape. The index maps 64 bits of SHA-256 of (account, id) to that place, and the tape
confirms the match. Receipts with the same hash are chained, so a collision costs one more read and never an answer. A
cheaper hash would let a payer make that chain as long as they liked, inside apply.

Microseconds a payment, with the ledger, flushes and compactions, as a store grows to 20 million. One payment in a hundred
repeats one of the oldest.

| Index | 0–5 M | 5–10 M | 10–15 M | 15–20 M | Written a payment |
|---|---|---|---|---|---|
| A key each, with Pebble's own Bloom filters (`ec14b9f`) | 24.0 | 28.8 | 27.6 | 36.5 | 298 B |
| With a sieve in front (`ce544f3`) | 6.4 | 7.7 | 9.6 | 8.6 | 302 B |
| on a busy machine | 6.1 | 9.5 | 10.3 | 11.1 | |
| With ids also spilled in order (`17dab63`) | 4.4 | 4.0 | 6.1 | 5.7 | 245 B |
| on a busy machine | 4.8 | 4.7 | 6.1 | 8.6 | |

The first row was run with the later file settings.

**Pebble's filters were the wrong guess.** They were expected to make a miss cost 5 to 8 µs. It took 14: two memtables to
search, and a table reader to set up at each level before its filter is even asked. Putting the receipt then searched
again, for 6 µs more.

**The sieve** is one Bloom filter of 64 MiB for the whole index, with a key's five bits in one word. A new id costs one
miss of the processor's cache. The sieve is not saved. After a restart it is filled in the background (3.7 s for 20
million), and until then every id is searched for.

That left adding the key, at 5.5 µs: a random insert in the memtable, and a share of compactions.

**Spilling in order.** New ids wait in memory, in 1,024 buckets by hash. As pages of the tape fill, the buckets are sorted
and written in turn, all of them once in 128 MiB. Pebble gets ascending keys, and a flush covers a quarter of the range
instead of all of it. Committing fell from 2.4 µs a payment to 0.3, and flushes and compactions from 3.1 to 1.8. The
schedule depends only on page numbers, so replicas write the same rows, and a restart can tell which ids on the last
128 MiB of tape were still waiting. What remains is mostly misses of the cache, on the sieve and the accounts.

## Not built

- One row for each spilled bucket would halve the index's 23 B an id and nearly end its compactions. But a search would
  read every round of its bucket, which grows with history.
- Saving a pointer under the whole (account, id) needs no hash, and takes 12 B more of a payment's 180.

## The limit

Memory is flat, so the sieve fills up. By calculation it passes about one new id in 1,000 at 20 million, one in ten at 100
million, and most at 500 million. Each then costs a search again: the 14 µs above, and a disk read once the index outgrows
memory. Nothing beyond 20 million was measured. A region that large should be given a larger sieve, which is one number in
`options.go` and no change of format.
