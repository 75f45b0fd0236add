# Recovery by cases

## The problem

At e1dfa224 a correction's amount depended on refunds, sales, thefts and earlier corrections. So corrections did not commute, and each order of events needed a patch of its own.
Of the 99 money bugs up to then, 69 were in recovery, and the number that were open kept rising: each fix added a condition, and bred the next.
[A search](loss-search.md) found that e1dfa224 got 108 of 3,000 random stories wrong, with every test passing.

The comparison of two regions' books was never at fault. It has five sound outcomes. The bugs were in the compensations that had been hung on it:
a one-time compensation rests on a fact that a later loss can undo.

## The options

| Option | Why it lost or won |
|---|---|
| Go on patching | Each patch had to allow for all the others, in every order |
| Send nothing abroad until an archive has the log | A payment is 128 bytes in the compressed log. At 4,000 a second that is 4.1 Mbit/s, twice the link. So the archive must be on the island, where it can burn too, and every correction must stay. Its cheap part was built: [a backup that follows the log](backup-follower.md) |
| Roll the lost region forward from its peers' records | Peers hold its outputs, and not its orders, so it would reach other verdicts. A fork or a forgery cannot be replayed at all |
| Keep only state that converges | Right for [recalls](recall-register.md). But a debt that followed a member by itself would let a captured peer take from her home account |
| Plain corrections, and a list for the trustees | Net sums cannot show a sale paid twice. Bugs that had been fixed would have become work by hand |
| **Plain corrections, and then a function that works out what is owed** | Chosen. A prototype got 1 of those 3,000 stories wrong |

## What was chosen

1. **A correction moves its whole amount.** What an account cannot pay is its debt. So balance less debt does not depend on the order of corrections.
2. **A case is a target, less what has been booked.** `audit.Cases` is a pure function of one region's audited backup and its peers' confirmations. Run again, it drafts nothing.
   After another loss it drafts the new difference, which may be a reversal.
3. **An adjustment is an ordinary export,** so the first rule repairs it after a later loss. The ledger judges nothing of it but that the draft is fresh.

A new bug of this kind may change a target. It may never add a condition to a correction. [The protocol](../internal/recovery/doc.go) has the targets.

## What an attack on the prototype changed

The prototype passed the search, whose members were honest. It was then attacked by hand. Each attack is now a test in `internal/lab/losses/attacks_test.go`.

| In the prototype | Now |
|---|---|
| A shopkeeper who sold goods for a forged 80 lost them, and no write-off helped one who had saved the money | The trustees can honour the payment |
| A trader kept 15 where with no loss he would have had 10 | He keeps the payment with the smallest remainder |
| Two friends passed 100 through 20 sales, twice, and the treasury advanced 2,000 | An adjustment takes only what its payer holds, plus a signed advance. A draft shows new debts and large gains |
| A forged adjustment of 1,000 steered a case, and a treasury lost 900 | One that arrives counts only from the other party to that payment |
| `--unproved` took all or none, so a forged 1,000 was charged to a member | A charge is approved or waived by name |
| A robbed peer disowned a payment that was 400 days old | The cure dates the theft |
| A duplicate that the trader had returned by hand went back again | A case can be waived, and an adjustment counts against what can be refunded |
| A debt was collected by a forced load, which a closed purse refused for ever and which thawed a frozen one | It is collected by an adjustment |
| A recall waited for ever on a confirmation that never came | `reconcile --reconciled` |
| 100,000 forged trips made one slice take 5.6 s | A purse keeps eight |
| A thief's debt reached the member's home | [A purse is named by its founding keys](purse-anchors.md) |

## What the search then found

All four passed the rules' own tests. No fix touched what a correction moves.

- **A refund at sea.** Every round was final while the refund of a forged payment was on its way, since no case was open until it landed.
  To wait for every pending refund would never end in a busy region. A round now waits only for those of a payment that a loss has touched.
- **Two forged payments of one sale were both honoured.** The target was for each payment, and is now for each sale. It keeps to the one that was honoured first, or the treasury would take that back and wait to be asked about the other.
- **A cure that comes after the corrections.** A thief's export looks just like a forgotten one, so a restore charged it to the member as proved. Had the cure come first, the trustees would have been asked.
  One fix would doubt every load to a purse that home does not know. That would also doubt every true first load since the backup, and miss a forged plain payment.
  Instead a correction records when it was made, and a later cure with an earlier date offers the charge to be honoured. It is an offer, and not a question that blocks the loop, since nothing would record a "no" without closing the payment's other cases.
- **Two regions never fell quiet.** This was no fault of the corrections. Each statement that showed a fork halted the stream again, which made a statement due. Level 1 must go on doing so, since its nodes must agree with e1dfa224's.

**A wrong guess: that stories in process were enough.** [The outside check](outside-check.md) on real nodes found the deep audit accusing honest books: a purse had sent again what its owner had sent home and a restart had stranded.
That was worse than before, since `corrections` now drafts no adjustment from books that fail the audit. The story is four moves long.

## The deep audit's memory

Cases are worked out from an audited backup, so the audit is now part of every recovery. It [held every sale](bugs/the-deep-audit-holds-every-sale-in-memory.md), to check that none was paid twice.

Several passes over the history, as for ids, would bound that, but each pass would have to replay all the refunds too. Instead the audit takes the books' own row for a sale as a hint.
If the row names the payment in hand, and no other has been met, the sale is only counted. A false row gains nothing: it is never met in the history, so the count falls short of the rows.

`go test ./internal/audit -run XXX -bench DeepAuditOfSales -benchtime 1x -sales 1000000`, three alternating runs on eleven shared cores of a very busy machine:

| | Live heap for each sale | Seconds |
|---|---|---|
| Every sale is held | 145, 142, 141 bytes | 8.4, 10.1, 19.0 |
| Sales are counted | 9.5, 7.4, 8.7 bytes | 13.0, 59.1, 21.9 |

What is left is the hash of each order's id, which stops at 256 MiB. The price is one random read for each sale, about 10 µs of processor time by a profile. The run of 59 s shared its cores with five networks.
A store far larger than memory was not measured.

The first version forgot that a refusal as `already_paid` also asks whether a sale is paid, and accused honest books. The recorded logs of e1dfa224 caught it.

`audit.Cases` sums loads and homecomings as it reads them. Its memory grows with refunds and corrections.

## What it costs

- **A payee who has spent forged money now owes it,** until the trustees honour the payment. At level 1 the supply bore that unasked.
- **Each region needs a backup in every round,** and a sale's second payment goes back only after the corrections.
- **Level 1 stays in the tree.** About 2,600 lines in `level1_*.go` apply and audit its books, for corrections, recalls and caps together. Its drafting is gone, so a network that has not switched drafts with e1dfa224's command line.
  `cli.TestANetworkThatHasNotSwitchedRecoversWithThePreviousReleasesDrafts` builds that program and does so.
- **A purse's debt is collected only up to what it has sent home.** The rest is listed, and stays with the purse. With no bound, a captured peer could empty home accounts.
- **The payment that a trader keeps may be one that a correction credited.** It can be refunded by its line, but the till lists only ordinary sales.
