# Certificates

> **Since this was written:** leaves are [salted](salts.md), which makes a lone certificate 16 bytes longer.
> The handovers of the last section [are gone](stolen-keys.md).

**The problem.** After three weeks apart, a region takes in 30 million exports from 39 sources. Each of its five
2-core nodes must check every one for itself while payments go on, and they may have come over 2 Mbit/s. Yet one payer
must also be able to take one export and prove it alone.

Figures are from one core of an AMD EPYC (Zen 5, with SHA instructions), Go 1.26, three runs, with other work on the
machine. The stream has 2²⁰ plain payments: 45,000 payers and 300,000 payees drawn evenly, amounts around 25.00, one
every 2.4 s. The losers are in commit 18325a9:

    go test ./certificate -run '^$' -bench 'Alternative|Adding|Slice' -cpu 1 -count 3

## What is signed

| Design | To check one export | 30 million | Bytes each |
|---|---|---|---|
| Three signatures on each export (one key, the same message) | 84–114 µs | 2,500–3,400 core-s | over 200 |
| A lone certificate under its own checkpoint | 156–160 µs | 4,700–4,800 core-s | 912 |
| A lone certificate under a checkpoint already checked | 4.9–5.3 µs | 150–160 core-s | 912 |
| **Slices of 4,096 under one checkpoint** | **0.26–0.31 µs** | **8–9 core-s** | **7.0** |

The third column is the second multiplied out. Signing batches was not built: a stream gets an export every 2.4 s, so
a batch sealed soon enough to be useful holds one. In a log the newest checkpoint covers everything before it. The
price is the lone certificate, which is four times the size of a signed export. It is the rare case.

We aimed at 0.2 µs and missed. A profile puts 82% in `sha256.Sum256`: three blocks a record, one for the leaf and two
for RFC 6962's 65-byte pair. Dropping the prefix byte, or hashing sixteen at a time in assembly of our own, would be
faster. The first gives up a standard that any transparency-log library can check, and the second is cryptographic
code to maintain. Neither was built.

## How records are written

| Encoding, proof included | Bytes a record | After zstd | zstd's time a record |
|---|---|---|---|
| Fixed-width rows | 24.2 | 11.2 | 200–230 ns |
| The leaves as they are (varints) | 12.8 | 9.8 | 150–160 ns |
| Varint columns, times as differences | 8.8 | 8.8 | 2 ns: it finds no matches and gives up |
| **Columns packed in blocks of 64** | **7.0** | 7.0 | 1–2 ns |

The slice's bytes go into the raft log and the archive as they are, so the size before compression counts most.
Unpacking is 3% of verifying. Memos, deadlines and keys follow the columns as exceptions; a column of deadlines would
let one export in a hundred widen half the blocks to 41 bits. Compression is left to cargo, where it pays for memos.

A leaf is some 13 bytes. The payer's random order id would add 16 that cannot be compressed, so it stays at home.

## The proof

The first plan was `transparency-dev/merkle/compact`: a compact range on each side of the slice. Its hashing alone
costs 362–373 ns and six allocations a record, and it forgets the inner hashes. The ledger needs those: a fork is found
by comparing roots at sizes inside a slice, and a refusal is cut from an archived one. So verifying climbs level by
level and keeps what it meets, in one reused array. It is a hundred lines, a lone certificate's proof is exactly the
RFC's audit path, and the tests compare every run of every stream up to 70 records with the library.

The proof has no count and no directions; both follow from the signed size. With one encoding for every value, this
lets the tests flip each bit of a slice and demand a refusal, and the fuzzers demand that what is read is written back
the same.

A source stores only the hashes of subtrees of 32 leaves or more: 2 bytes a record where all would be 64. Cutting a
lone certificate hashes up to 63 leaves again, 12–13 µs in all.

## Signatures

A checkpoint's text is a C2SP note, but a slice carries only the fields and the three signatures, and the reader writes
the text again. There is then no text to parse from a courier, and "three distinct nodes" is an array of three in
strictly ascending order. A verifier remembers good checkpoints together with the keys that it checked them against,
so remembering cannot change an answer, and replicas with different memories agree.

## Duplicates

What has been decided is a set of intervals, normally one. Lone certificates in random order are the bad case: 400,000
of them pass through 100,000 intervals. A sorted array took 8.5–11.7 µs an insertion, and pages of 256 take 0.2 µs.

## A limit

After a key change, a handover pins each stream, and the old keys certify nothing past the pin. A shorter checkpoint of
the old epoch is still accepted, since a certificate may arrive ninety days late and cannot carry a proof of a pin made
after it. So three stolen old keys can forge an index below the pin that the destination has not yet received. The
true slice then shows the fork and halts the stream, but that credit has been made. A cap on inflow bounds it.
