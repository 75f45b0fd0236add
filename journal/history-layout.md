# How history is laid out

> **Since this was written:** the tape lies in [volumes](volumes.md), which changed how marks and balances are kept.
> [Level 4](imports-by-column.md) changed both again, and gave imports a short line.

Every import and both ends of every payment add a posting. A flood adds 30 million in a minute, most of them to a few
accounts, while members read a page of their own now and then. Two layouts were built. The machine and the command are in
[storage.md](storage.md).

**A key for each posting,** (account, number). A page is one range scan. It is in commit `fa0a72d` (run the benchmarks
with `-keyed`), without recovery, which would only have added to its cost. Commit `ed15a46` removed it.

**A tape.** Postings are appended in commit order to pages of 4 KiB, each with its running balance and the distance back
to its account's previous one. Every 64th posting of an account gets a key, a mark, so any page is at most 63 steps away.
What neighbours share (time, order id, memo) is written once.

| | A key each | Tape |
|---|---|---|
| 30 million imports, core-s | 116, 123 | 8.5–11.8 (10.5–13.9 beside the 123, on a busier machine) |
| Kept and written, an import | 38 B, 148 B | 31 B, 35 B |
| Applying a slice: p50, worst | 7.5 ms, 60 ms | 0.7–1.1 ms, 9.4 ms |
| 4 million payments, with the same id index | 12.5 µs, 236 B each | 8.3 µs, 181 B each (on the busier machine) |
| After the flood, a member's newest 50 | 47–60 µs | 190–280 µs |
| Any 50 of a popular payee's | 64–66 µs | 390–510 µs |

The tape reads four to eight times slower, and writes a flood ten times faster. Half a millisecond is nothing to a member
reading a page. 116 core-seconds on each two-core node would be the whole of the minute that the flood should take, and a
key each also breaks the limit of 180 B a payment. The tape stays.

Its weak spot is a quiet account in a large store, whose postings each lie on a different page. Among 20 million payments
the newest 50 took 0.7 ms (1.9 ms on a busy machine), from the operating system's cache. From a cold disk it would be 50
reads, one after another. That was not measured.

## Details that mattered

- **The open page lives in the head row,** and a record is never split. So a page's row is written once, and the same
  entries make the same pages whatever the batches were. The digest and the snapshots rest on that.
- **Balances have no keys.** Sheets of 256 accounts are saved in turn, one byte for every 24 of tape, and a restart plays
  the tape from the start of the last whole round. A restart after the flood took 1.5–2.3 s, and 3.6 s on a busy machine.
  Each sheet is compared with the ledger's balances as it is saved.
- **Marks keep the earliest and latest time of their 64 postings.** Times come from island clocks and can step back. A
  binary search, or a running maximum, would let one posting stamped a year ahead hide a year of statements. Scanning an
  account's marks is exact, and reads one key for 64 postings.
- **A receipt leaves out what is implied:** the network, the region, and a signer's key if it is one of the account's,
  which is kept as a position. So the ledger may never reorder an account's keys.
