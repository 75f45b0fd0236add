# Salted leaves

A plain payment's leaf is four small numbers, and its hash was the hash of just those. A certificate's proof holds the hash of
the export beside it, and a statement shows eight bytes of a root. With 100 accounts on each side, a test read a neighbour's payment
from a member's certificate, and a quiet stream from public statements, by trying payers, payees and seconds.

The earlier checks missed this because each asked who may *fetch* a record, or whether a parcel can be opened. None treated a hash
as something that can be read. The threat model said "cannot read a payment", and no test played a party who guesses.

## What a slice carries

| Option | Bytes | Why not |
|---|---|---|
| A random salt stored with each record | 16 more for each certificate, on top of 7 | It triples the backlog, and cannot be compressed |
| Salts from a tree of keys, so that a slice opens only its own range | A few keys for each slice | A key schedule for every record, to hide a stream from its own destination, which gets all of it anyway |
| **One secret for each stream and generation; the salt is the index under AES** | 16 for each slice | Chosen |

A secret and a salt are both 16 bytes, so a slice has one field. It holds the salt if the slice has one record, and otherwise the
secret. The rule is in the only two functions that write slices, so a route cannot forget it: a member is only ever given one record.
The price is that the evidence of a halt, and a confirmation, carry secrets. The threat model says who should see them.

## How a pure ledger gets a secret

- The charter and the lineage are public, and no key is shared by all five nodes, so nothing at hand would do.
- The leader could propose a secret as a chore, as it numbers a fence. But then a new region must turn orders away until that is
  done, which is one more kind of "busy" that every client would meet once and few tests would.
- So random bytes **ride with a proposal**. A node adds them until it has applied some. They cannot be lost without the order
  behind them, and afterwards a payment costs one atomic load. The ledger still rejects orders and slices that come before any.

Deriving every secret from one founding seed would have been shorter by a table. But then a stolen disk would give the secrets of all
later generations, cure or no cure. So each amendment brings more entropy, and a secret is drawn at a stream's first record and kept.

## What it costs

`go test ./certificate -bench Slice`, on one core of an AMD EPYC that was busy with other work. Times are the median of seven
alternating runs, with the range, in nanoseconds for each record.

| | No salts (2856ba4) | A salt at a time | 32 at a time |
|---|---|---|---|
| Verify a full slice | 116 (104 to 126) | 153 (135 to 156) | 133 (110 to 142) |
| Cut a full slice | 70 (53 to 84) | 66 (56 to 86) | 62 (53 to 66) |
| Verify a lone certificate, its checkpoint known | 3,016 (2,896 to 3,429) | 3,379 (2,803 to 3,578) | 2,918 (2,732 to 3,242) |
| Cut a lone certificate | 10,243 (8,933 to 11,401) | 11,766 (10,161 to 12,573) | 11,071 (9,718 to 12,020) |
| Bytes for each certificate in a full slice | 7.041 | 7.044 | 7.044 |
| Bytes of a lone certificate, in a stream of 2²⁰ | 912 | 928 | 928 |

The first guess was that one AES block for each record would not show beside two hashes. It added a third to verifying, so salts are
now made in counter mode, 32 at a time. The benchmarks of importing in the ledger, and of exporting and cancelling in the store, varied more
between runs than between the two versions.

The whole flood, `go run ./cmd/drill flood`, was then run three times each, alternately, on a quiet machine of 32 cores. Every run kept every promise.
The salts do not show beside the difference between runs.

| | No salts (2856ba4) | Salts (83e1d4b, with 7979f4b applied) |
|---|---|---|
| Drain, s | 34.1, 30.9, 30.0 | 31.8, 32.0, 30.7 |
| Worst window's p99, ms | 30.9, 23.6, 22.3 | 22.9, 23.6, 21.5 |
| Bytes for each certificate | 11.2 | 11.2 |

## What is still shown

The audit needs totals and digests in the clear, so a quiet stream still shows its amounts. Salting the digests would
not help much, since the sums alone give away a lone payment. [The threat model](../docs/security.md#what-others-can-learn-of-a-payment) has the list.
