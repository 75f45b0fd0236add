# A fair PostgreSQL to compare with

The comparison is worth something only if someone who knows PostgreSQL could not easily double its figures. So the
effort went into making it faster.

All runs here are of four seconds, with PostgreSQL 15, on a 32-core AMD EPYC that was **busy with other work** (load 36
to over 100). Thirty-two clients gave both 3,759 and 8,624 payments a second at different times. These figures show which
settings are hopeless, and little more. A and B are two sweeps, and C is the first whole comparison.

## The schema

The plain ledger updates two rows of `accounts`. A row stays locked until the commit has reached two standbys, and
under Zipf's law one account takes 13% of all payments, so that row sets the pace. An import would also lock thousands
of the rows that payments want. What an account receives therefore goes into separate pockets, which are gathered
only when its balance falls short, and imports have a pocket of their own.

| Payments/s, 32 clients unless said | A | B |
|---|---|---|
| Zipf, one pocket | 4,299 (p99 128 ms) | 1,834 (p99 268 ms) |
| Zipf, 16 pockets for the 100 most popular | | 4,712 |
| Zipf, 64 pockets in A and 128 in B | 8,624 (p99 10 ms) | 5,457 (p99 15 ms) |
| One payee, one pocket, 2 clients | 1,328 | 518 |
| The same, 8 clients | 1,195 | 595 |
| One payee, 128 pockets | 5,079 | 6,262 |

The ratio for the hot account is given against both. Against one row it is large, but nobody would leave it so.

## The settings

| Clients | 8 | 16 | 32 | 64 | 128 |
|---|---|---|---|---|---|
| Zipf, A | 4,511 | 8,144 | 8,624 | 4,402 | 3,400 |
| Zipf, B | 2,673 | 4,743 | 5,457 | 6,394 | 6,509 |
| Zipf, C | | 3,425 | 3,759 | 4,146 | |
| One payee, A | | 8,025 | 5,079 | 4,624 | 4,360 |
| One payee, B | 3,014 | 5,031 | 6,262 | 6,492 | 5,158 |
| One payee, C | | 3,295 | 3,717 | 5,808 | |

| `commit_delay`, µs | 0 | 100 | 500 | 2,000 |
|---|---|---|---|---|
| A | 8,624 | 3,814 | 3,565 | 4,774 |
| B | 5,457 | 4,449 | 3,902 | 3,889 |

| New imports/s, alone, in batches of | 1,000 | 4,096 | 20,000 | 100,000 |
|---|---|---|---|---|
| One importer, A | 53,021 | 67,219 | 73,321 | |
| One importer, B | 60,315 | 62,469 | 88,971 | 88,218 |
| Two importers, A | 66,346 | 88,393 | 110,561 | |
| Two importers, B | 69,396 | 97,688 | 149,475 | 137,463 |

| Beside 4,000 payments/s offered, B | Imports/s | Payments/s | p99, ms |
|---|---|---|---|
| One importer, 16 clients | 63,605 | 2,063 | 1,895 |
| One importer, 64 clients | 28,496 | 2,720 | 1,156 |
| One importer, 128 clients | 29,348 | 3,315 | 478 |
| Two importers, 16 clients | 82,611 | 2,339 | 1,613 |
| Two importers, 64 clients | 59,233 | 3,827 | 186 |
| Two importers, 128 clients | 33,205 | 3,273 | 654 |

Batches of 20,000 and no `commit_delay` were chosen, though the delay's loss is within the noise. The plan was to fix
the number of clients too, but the sweeps disagreed. So every round of `make bench-postgres` tries 16, 32 and 64
clients, and one and two importers, and keeps the best. That also lets PostgreSQL keep its luckiest run.

Not tried: turning off `full_page_writes` or `synchronous_commit`, which gives up the promise being compared; a
newer PostgreSQL; reads from standbys, which would be stale.

## The first comparison

One round, on sixteen cores shared with other work, at a load that passed 100. Every promise held. It shows that the
scripts work; the figures to quote are in [performance](../docs/performance.md).

| | Islandline | PostgreSQL | Ratio |
|---|---|---|---|
| Payments/s | 17,284 | 4,146 | 4.2 |
| To one account | 12,554 | 5,808 split, 599 in one row | 2.2, 21 |
| Imports/s beside payments | 322,685, p99 63 ms | 50,419, with payments falling behind; 120,984 alone | 6.4, 2.7 |

We had expected about ten times on each.

## At release 0.4

`make bench-postgres RUNS=1 FROM=60000` ran 0b17f574 and PostgreSQL 15 in turn, on an otherwise idle 32-core Xeon virtual machine with an fsync of 0.15 ms. The host withheld two core-seconds in all.
Islandline held the rate that it was given, so its peak was not searched for. Its three runs kept every promise, on seeds 303164179447, 978850782192 and 791575455994.

| | Islandline | PostgreSQL |
|---|---|---|
| Payments a second, and their p99 in ms | 59,669; 94 | 5,394; 5.8 |
| The same, to one account | 59,753; 89 | 5,592; 5.7, with that account split. 1,422 with one row |
| Imports a second beside 4,000 payments, and the payments' p99 | 950,269; 37 | 32,776; 189 |
| Imports a second alone | | 120,699 |
