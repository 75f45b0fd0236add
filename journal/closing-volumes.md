# Closing a volume without a stall

**The problem.** A close saved the chains of all accounts, in the entry that closes. With 300,000 of them no payment was applied for 25 to 40 ms, and a flood closes a volume every few seconds.
The time was three passes over 21 MB of cold memory, and 7 MB of rows.

The figures are `close-ms` of `replica.BenchmarkImport`, on a very busy Xeon.

| Option | ms | |
|---|---|---|
| As it was | 25 to 40 | |
| One pass, with varints that take no branch | 29, in one run | No gain to be seen |
| Save the chains after the close, in the background | Not built | Until that ends, a restart or a copy would need the closed volume |
| Cut the volume at an earlier page, from which a sweep began | Not built | Two volumes would be open at once |
| **Save them before, and amend them at the close** | 7.5, 7.2, 10.6 | Kept, from level 4 |

Over a volume's last 19 MB, every fourth page that is turned saves one checkpoint. The close writes only the chains that have changed since theirs.
A restart passes over the lines that a checkpoint already counts. All of it follows from the pages' numbers, so every replica writes the same rows.

**The price** is about 30 ns for an import (734, 725, 749 against 772, 755, 767), which is more than the bytes explain. We did not trace it.
A region whose `volume_kib` is much below the default never sweeps, so its amendments grow until a close costs what it did.

**A close still compares every balance with its history.** The figures above are from when it compared a 32nd, in turn. That let up to 31 volumes be closed and sealed
while members were shown balances that their histories did not bear out, if the sum was right. The whole comparison takes 2.8 ms, the median of seven, and closes then took 9.2 and 10.2.
