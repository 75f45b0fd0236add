# What one entry may cost

Every replica applies every entry, one at a time, and no payment is applied meanwhile. So whoever can make a small entry do much work
can stop a region. A review showed three ways: a member with no money, a captured region, and any unreadable entry.

## Why the earlier checks missed it

The simulation and the storm judge answers, and a slow answer is still right. The liar in the ledger's tests ran on books in memory, where
a row of a megabyte costs nothing to notice. The benchmarks played honest trade, in which what came before an entry is always small.
Nothing measured an entry against its own size.

## Counting, and not timing

`store/cost_test.go` runs eleven attacks on the real store, and counts the bytes that each entry reads and writes, with 32 more for each
row read. An entry may cost 32 KiB and sixteen times its size; an attack that is allowed more says why. The entries that prepare an attack
are measured too. A kind of order or of control record that no attack uses fails the test.

| Entry | Its bytes | Cost before | What changed |
|---|---|---|---|
| An order under a payroll's id | 190 | 158,701 | A body of over 512 bytes has its own row, which is read only for an order that is as long |
| A refund, among payrolls | 184 | 10,185,771 | The same, since pages no longer swell. It now costs 253,421 |
| 4,096 loads of one purse | 169,471 | 14,133,278 | An account's row is written once in a commit, and loads are taken in bites |
| 200 cancel requests, hopping between two archived slices | 7,590 | 47,761,415 | Reopening a slice counts towards a bite |
| 40 outcomes | 1,979 | 3,647,223 | The ledger insists on bites. One outcome decides at most 512 exports; it could decide them all |
| A statement that closes 16,000 gaps | 257 | 1,584,611 | It deletes 16 rows, and readers step over the rest |
| A rival statement, as often as it was sent | 257 | 97,426 | The rank has a small row of its own, and only the first rival is news |
| A restart with 39 peers | 2,770 | 5,035,974 | All that it says again is left to `Release` |
| A new cap, with 65,536 runs waiting | 281 | 2,934,084 | A sweep reads 256 runs in an entry |
| A balance, with 20,480 exports pending | | 741,292 | A long list's sum is kept in a row |

The figure for the cap is that of the planted bug. The others are from the code as it stood, which already bounded an account's keys.

## Choices

**Ids.** We first meant to keep a hash of each long order. Its length is enough: an order that is shorter is another order, and one that is as
long has paid for the comparison.

**Bites are enforced where they are applied.** A node already cut control slices before proposing them, but by the books as they were then.
A source can send cancel requests first, which look cheap, and the exports just after. The ledger could have taken part of a slice, but
would archive all of it each time. Instead it takes none, and the node cuts again. A lone record is never too costly, so nothing is kept out.

**Waiting exports** could have had a row each, indexed by amount, which needs no sweep. That would admit the smallest first, and an outcome
acknowledges all that lies between its runs, so each would have needed its own. We kept the runs, and limited their number.

**Pending totals** for every payer would add a write to each export. A row is kept only for a list of more than 32.
On a busy machine, three runs of `BenchmarkCrossing` gave 4.9 to 5.6 µs an export before these changes and 4.9 to 5.4 after, with one payer.
An import took 93 to 110 ns before, and 89 to 107 after.

**Meaningless or newer.** A node used to stop at whatever it could not read, in case a newer version had written it. That is right for a
newer version and fatal for a bug, and the bytes did not say which. Now a newer version must mark what older ones cannot read. Anything else
that is unreadable is passed over by all, with an alarm. An order of a kind with no rule is rejected in the same way, and keeps its id.

## What is still dear

- A refund walks back through up to 64 pages. That is bounded, and admission weighs it as it does a cancel.
- A cancel request, or a slice with a new checkpoint, may reopen an archived slice of up to 512 KiB. Bites bound this in one entry, but a
  captured region can ask about stranded exports as often as it likes. That takes the bulk lane, and slows other imports.
- A change of keys is told to every purse, so its cost grows with the number of regions.
- Making a statement adds up every balance in memory, and the test does not count that. Only the region itself asks for one.
- A captured region can list a member's key in all the purses that it may open, and the search for that key's accounts then reads them all.
