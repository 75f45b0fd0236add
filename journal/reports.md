# Reports

> The first design, below, was taken out before any release had it. Commit 3ab0f487 has its code. [The last section](#the-second-design) has today's.

## The problem

An office could not close a month. `audit` gave today's supply, and `statement` one account. Nothing listed balances, trade, large payments, dormant accounts or debts at a past date.
It was the last feature before a release, so it could add no rule, table, order or signed format.

## Where reports come from

| Option | For | Against |
|---|---|---|
| A route on the nodes, in the scheduler's background class | No backup is needed | A new way to read every balance. A pass over all history would share a node's disk and cache with payments. Past debts are not stored. Not built |
| **A backup, or the follower's copy** | It is one instant already. Its key's holder can read it all anyway. No node works, and none need be up | The key must leave the safe, and the report is only as new as the backup |

The console works out only the treasury's report, from the history that a treasurer can already read. It shows the rest from `report.json`, whose plots the command has laid out.
Trade for a past period names no member, but no node keeps it by date, so it too needs a backup.

## Every run is a deep audit

The books keep only what is owed now, and a correction's line says only what the account could pay. The deep audit already works out each debt as it goes, so it now lists the changes.
The other choice was a third copy of the rules about debts. So a report costs an audit, and is never made of unchecked books. If the audit fails, the report is still written, and says so first.

## Choices

- **A date cuts the region's history in one place,** after the last event that is dated before it. A statement cuts each account by itself. After a false jump of the clock, that could put a payment's two lines in different months.
- **A delivery has no line,** so what was pending at a past date comes from the time at which each export was settled. If a wrong clock dated that in the future, the export counts as pending until then, or until the backup's end.
- **Lines alone gave a wrong net position after a restore.** The first draft added up only lines, and a correction's lines name the treasury, not the other island. The trustees' orders now count too.
  A test holds the two islands' positions to the audit's value in flight after every step, a restore included.
- **A period that ends after the backup is refused.** Cutting it short with a warning would let last week's drive pass for the month.

## Time and memory

`BenchmarkAYear` in `internal/report` has 300,000 members and 3 million payments over a year: 6.3 million lines, in a backup of 589 MB. It leaves out decryption.
Each row is one run under `time`, on four cores of an AMD EPYC that other work was overloading, so the differences are rough.

| | Processor | Elapsed | Peak memory |
|---|---|---|---|
| Unpacking and the deep audit alone | 73 s | 128 s | 1.38 GiB |
| Reports, with a pass of their own to find where time stepped back | 139 s | 290 s | 1.40 GiB |
| Reports, finding that during the audit's pass | 86 s | 90 s | 1.40 GiB |

The slower design is in the commit "Write a period's reports from a backup, and show them in the console".
Time grows with the whole history, whatever the period. Starting from the volumes' balance checkpoints would avoid that, but would give neither debts nor an audit. It was not tried.

On the same cores, the console added up a treasury of 112,000 lines in 9.5 s, and its CSV matched the backup's.

## Payments while reports run

Two regions of five nodes, a follower, the payer and the reports shared four cores of a machine that was busy with other work.
A throwaway program on the Go client made 100 local payments a second for 12 seconds, on open connections, and timed each from when it was due.
The four cases took turns, three times. The ledger had six accounts, and grew from 30,000 to 44,400 payments. Every payment was made.

| Run in a loop meanwhile | p50, ms | p99, ms |
|---|---|---|
| Nothing | 4.6, 3.8, 4.5 | 11, 7, 10 |
| `report` on a backup of 30,000 payments | 5.2, 4.2, 5.7 | 15, 9, 20 |
| `backup make` to a new directory, and `report` on it | 5.1, 4.4, 5.9 | 14, **170,** 14 |
| `statement` of an account with 30,000 lines or more, which a node must read | 4.5, 5.0, 5.5 | 14, 12, 14 |

The cause of the 170 was not found. The backup went to an image on the nodes' own disk, which the other work used too.
A large ledger, and the console's report, were not timed in this way.

## A wider check, run once

The reports were also made at about 2,300 of the clean deep audits in the tests of `audit`, `lab/level1` and `migrate`. Of those books, 93 had had debts, and one was migrated.
Every closing balance, debt and pending sum matched the ledger's own.

## The second design

A model that tried the first design as a new user found no member numbers, journal, ageing or network total, and that the backup key had to leave its safe each month on 40 islands.

| Where the books come from | Verdict |
|---|---|
| A second key that opens backups, for reports only | It would read all that the first does, so it is the same risk with more to lose. Not built |
| A route that adds up on a node | As above: a pass over all history beside payments. Not built |
| **The copy that an operator already fetches for `audit --deep`** | No new right, route or key. It is held to a statement signed just before it. A backup still works |

- **The report watches the audit's own pass,** and asks it for the debts and the loss at the period's two ends. That replaced a list of every change of debt, and one of three passes.
- **The network's sum is nearly an identity,** since each region's trial balance closes. What can fail is each pair: what is in flight must be at least nothing, and at most what its source has pending. So that is what the verdict rests on.
  Two regions' clocks may differ, so a payment that crosses in the period's last moment can show as a fault. It is named, with that cause.
- **The ledger no longer keeps where time went back,** which the first design did so that statements could cut where reports do. That cost a comparison for each line, a proposal and a row, for a case that needs three wrong clocks.
  A report finds the steps by itself, and warns if it moved a line. An idle region's false delivery counts as pending until its next event. The tests of those two cases went with the rows.

`BenchmarkAYear -payments 1000000`, once each on four cores of a busy machine: 26.6 s and 0.93 GiB, or 32.8 s with all 2.5 million postings. In the second, the report's own work was 11 of 66 core-seconds, and the rest the audit's.
Time still grows with the whole history. A region of 100 million payments would take most of an hour.
