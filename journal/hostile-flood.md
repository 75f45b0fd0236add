# The hostile flood

A review showed that one member, one stranger or one captured region could stop a region. Each defect was mended with a test of its own,
but those tests count bytes or rows, one attack at a time, and mostly without a running node. `drill flood --hostile` runs
[eighteen attacks](../internal/lab/drill/README.md#attacks) at once, against real nodes, beside the main job.

## Why the earlier checks missed this class

Every drill's load was honest, or was junk that a parser turns away. `overload` offers too much of what members usually send. No drill
prepared the ledger so that a small request would be dear, left an answer unread, or spoke with another region's true keys.

## Judging the attackers

The checker's model knows payments and cancels. We could have taught it payrolls, keys, allowances, purses and caps, but that is a second
ledger. So the attackers have accounts that no honest member pays, and their steps are recorded as errands. Each request has one right answer,
and each account must end as its receipts say. On its first run this found that a registrar could still void the trustees' order by taking its id,
which [officers' own ids](budgets.md#officers-ids) have since cured.

Attackers who hoard connect from loopback addresses of their own, since nodes share room out by host. The others share the honest members' address.

## Each attack, with and without its defence

The nodes without were built with the named bugs from `internal/lab/mutants/testdata`, and every node was limited to 4 GiB. The command was

    drill flood --attacks NAME --scale 0.01 --rate 500 --force 1 --for 8s --no-pin --binary NODE

with any other force or time given below. **The machine was busy:** five nodes and the drill had six cores, which other work shared, at
a load average of 30 to 70 on 32 cores. Each figure is from one run, and some pairs kept their data in memory. Only large ratios mean anything.

| Attack | Bug planted | Measured | With the defence | Without |
|---|---|---|---|---|
| `id-clashes` | `cost-clash-reads-payroll` | payments' p99 | 72 ms | 4,134 ms, and reads went unanswered |
| `refunds` | `cost-payroll-on-the-tape` | payments' p99 | 26 ms | 190 ms |
| `payrolls`, force 0.1, 25 s | `budget-never-waits` | orders kept | 34 MB, as in 12 s | 435 MB |
| `standings`, 20 s | `budget-control-takes-the-link` | an export's wait | 0.3 s | 17.7 s, when the run ended |
| `long-pending` | `pending-summed-at-each-read` | reads' p99 | 118 ms | 1,784 ms |
| `unread-pages`, 12 s | `unread-answers-kept` | memory | 1,069 MiB | 3,176 MiB |
| `unread-charters`, 20 s | the same | memory | 725 MiB | 1,997 MiB |
| `feeds` | `feeds-first-come` | a till's feeds opened | 65 of 65 | 0 of 74 |
| `endless-passes`, 3 s | `pass-lasts-for-ever` | passes accepted | 0 | all |
| `registrar`, force 0.1, 12 s | `officer-uses-up-an-id`, `budget-slowest-signer` | officers' longest wait | 14 ms | 20 s, and the trustees' orders were void |
| `unsigned-amendments` | `amendment-read-before-signatures` | payments' p99 | 36 ms | 627 ms |
| `padded-amendments`, 3 s | `amendment-padded` | copies accepted | 0 | all of those under 64 KiB |
| `purse-keys` | `purse-keys-without-end`, `cost-purse-saved-each-load`, `cost-loads-in-one-entry` | payments' p99 | 128 ms | all five nodes ran out of memory |
| `wide-statements` | `statement-of-any-regions` | payments' p99 | 24 ms | 2,518 ms |
| `link-answers`, 3 s | `link-answer-unchecked` | nodes that died | 0 | 3 |
| `many-statements` | `statements-without-end` | statements taken; p99 | 600; 130 ms | 3,276; 145 ms |
| `cap-sweeps` | `cost-sweep-in-one-entry` | payments' p99 | 38 ms | 52 ms |

The two attacks of unread answers did no harm at first, since they spread over five nodes for eight seconds. Each now keeps to one node.

**Three attacks are not shown to hurt.** `cap-sweeps` got about four sweeps a second, before and after we sharpened it, and a sweep of the 65,536 runs
that may wait is short even in one entry. We did not try it without that limit too. `many-statements` gets five times as many into the log without the
rate limit, but payments were as slow either way: a statement is read and verified before the limit turns it away. We planted no bug for the
memory that old statements once held. `unknown-kinds` cannot reach the log, since the parser refuses it; only a lying node or a newer version can put an
unreadable entry there, and the drill is an outsider.

A dismissed operator's reads through a node that is behind are left to the API's tests, as they need a fault and not a load.

## All at once

Two runs had all of the attacks at full force, beside 2,000 payments a second, on twelve shared cores. The nodes got 0.6 to 1.0 of a core each.

| Certificates | Drain | Payments unanswered | Worst window's p99 | Memory | Promises |
|---|---|---|---|---|---|
| 1.5 million | 45 s | 0 | 1.1 s | 1,133 MiB | Only the trustees' id, as above |
| 3 million | 100 s | 0 | 2.4 s | 1,250 MiB, and level after 30 s | **Three of 19,792 reads had no answer in 5 s** |

The second had seed 378527865992, and a load average of about 70; the drill reported itself starved. The three reads were made within a second of each other,
when payments' p99 was over two seconds. We have not shown that the busy machine was the only cause. The flood has not been run at full size under attack.

## What is still dear

[Fair shares](fair-shares.md) has since found why those reads waited, and mended the first three of these and the fifth.

- **Imports crawl.** They went at 30,000 a second, so thirty million would take some seventeen minutes. Payrolls, refunds, allowances and the
  captured region's slices all use the bulk lane, and nothing shares it among senders.
- A read of an account with pending exports parses its destination's whole statement, which a captured region can make long. That was 8% of one node's profile.
- A statement that is over its author's limit is parsed twice and verified first.
- The 12,800 feeds of `feeds` open at once, and that alone took payments' p99 to 1.3 s.
- Reads wait for a core in order of arrival, so an honest one waits behind every hoarder's.
- A budget is an account's, and begins full. A hundred members who all wrote payrolls could add 100 GiB before the first of them waited. Here one does.

## With the scheduler

One run at full size, at 9b728ed, on a quiet machine (seed 501029005071): every promise was kept and nobody went unpaid. The worst window's p99 was 82 ms, the flood took 155 s,
and no node held over 1,436 MiB. An earlier run at aaa64f2, on a busy machine, had a worst window of 211 ms.
