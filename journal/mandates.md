# Mandates

A model that tried the product as a new user found that the cooperative could collect nothing: no rent, dues or fees. Only a payer could move money.
A mandate is the one rule that was added. Collecting is a client of it. [`ledger/core_mandates.go`](../internal/ledger/core_mandates.go) has every answer.

## Choices

| Question | Chosen | What lost, and why |
|---|---|---|
| What names a mandate | Payer, payee and a short name | Payer and payee alone: the treasury collects rent, dues and fees from one member. A drawn number: every payee's file would need a column of them |
| What a period is | The calendar's, in UTC, named in the order | Counting from the day of giving: one file would span 28 different periods. Leaving it unnamed: a run that is repeated after midnight would charge the next month |
| Arrears | Only the present period is collected | With an earlier one open too, two caps could leave in one day |
| A member who is short | Her row is passed over, and the mandate notes why | All or none, as a payroll: among 45,000 somebody is always short. An order for each row: a signature and a receipt each |
| A thief's mandates | A mandate lives only as long as the key that gave it | Ending them in a recovery alone: a member who removes a stolen phone would still be charged. It also needs no code in revocations, recoveries or the stops after a restore, since it is worked out when the mandate is read |
| An old order | One version for all of an account's mandates | One each would grow with every name that was ever ended |
| Ending | Names no version, as a revocation | A thief could hold it off. A late one ends a newer mandate at worst, and our clients give it a deadline |
| The memo | The name and the period | The payee's own words could pose as a request about a mistake, or as a till's sale |
| The payer's line | A new kind, `collected` | `paid` promises that the order is the payer's own |

## Once, with bounded state

A row for each collection would make "once" trivial, and grow for ever. One high-water mark is small, but a single collection under a clock that is years fast would shut the mandate until then.
So a mandate keeps its last 12 periods, and forgets the one that *ends* first. What it has forgotten becomes a floor. An account keeps 32 mandates, and one that makes room leaves its floor to the account.

An ended mandate keeps its periods. Otherwise to end it and give it again would open this month twice.

## What it costs

- A payment reads and writes nothing more.
- Replacing a phone ends its mandates. The wallet says so as the phone is removed, and offers each again.
- A payee can learn a balance below the cap, by trying smaller sums until one is taken. It is also told of a freeze.
- Thirteen daily collections under a clock that is far ahead shut that mandate until the date comes. Another name gets round it.
- A restore from a nightly backup forgets an ending, as it does a revocation. The follower has each before it is confirmed.

## Timings

A model took these with throw-away code, twice at each size. Five nodes and the command shared four idle-priority cores of an overloaded host, so they are rough. Each run collected three days, and ended with the treasury holding exactly three times the file.

| `collect`, in seconds | 45,000 rows | 300,000 rows |
|---|---|---|
| `--preview` | 1.0, 1.1 | 4.6, 4.7 |
| A period, with a reading before and after | 2.7, 2.9 | 18.5, 22.8 |
| The same, with the leader killed a third of the way through | 2.9, 3.2 | 17.7, 19.8 |
| Two desks at once | 3.5, 3.5 | 20.6, 22.8 |
| A repeat, which takes nothing | 1.1, 1.1 | 7.4, 8.1 |
| A node's plan for a page, of a file that was all collected | 0.5 | 3.1, 3.6 |

One member paid throughout the first collection. Her p99 was 21 and 23 ms at the smaller size. At the larger it was 25 ms in one run, and 328 ms in the other, with a worst of 1.5 s. That stall was not traced.
The deep audit of 900,000 collections took 21 s.

## The judge

A model that did not write the rule wrote `ledger.TestMandatesTakeEachPeriodOnceAndOnlyWhatWasAllowed` from the specification. The rule passed it as first written. The deep audit keeps every period for ever, and judges each row, taken or not.

One bug was found by reading, before any test. The command line drops a saved order when a later one is about the same setting. With one version for all mandates, giving "dues" would have dropped an unanswered end of "rent".
