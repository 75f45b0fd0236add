# Payrolls have named runs

Testers had a payroll paid twice in nine ways, and unpaid rows shown as paid in four. The planner guessed which payroll a payment belonged to from month names, overlaps and windows, and [each fix](similar-rows.md) bred another bug.
Ids that followed from the file kept two orders apart only if the file and the key were the same.

## Options

These were weighed on paper, and only the last was built.

| Option | Why, or why not |
|---|---|
| Better guesses | A corrected file and next month's can be the same bytes |
| Counted ids | A stale order need not collide with the one that paid its rows |
| A mark for each payee's first, second and third row | A bonus that is put first shifts the wages |
| A sum for each payer, run and payee | Sound for one name and one address. A saved order still pays after a colleague has corrected the address, or used another name |
| A count of the payer's orders alone | Every payroll would end every waiting proposal |
| **The sum, and the count, which a draft meets only when it is proposed** | Chosen. Any payroll makes the account's unsent ones stale. They are planned again, and then see it |

One order carries rows for any regions. So a proposal is one order, which makes approving and declining atomic, and 5,000 rows abroad are five orders in single file.
A draft may have 8,192 rows, or a dividend for 300,000 would be 293 approvals. An order that one key can give has 1,024.

The ledger lists each run's payments, with the payee's line or the export's index. Only that tells whether a row was refunded: the payer's history does not.

## The attack on the design

A model acting as a tester attacked the first design on paper, before the format was fixed.

| Its point | Answer |
|---|---|
| 1. Numbered runs collide after a restore | A run is its name. Its number never leaves its ledger |
| 2, 4. A sum in the export shifts, and a refused repeat looks like a row that came back | Exports carry nothing new. After a restore, rows abroad still need a person's word. Its mend, a sale's name on each row, was not built: the corrections and the audit of sales would apply to wages, and a purse's local rows would need it too. So [home and a purse](bugs/home-and-a-purse-each-pay-one-run.md) stay open |
| 3. A sum that is read apart from the lines pays twice | The planner states the total of the payments that it matched |
| 5. Not all that came back is due | Cancelled and refunded rows are held |
| 6. An amount alone calls an unpaid row paid | It takes the amount and the memo |
| 7. A corrected address is paid twice | A payment that is no row holds the rows of its amount, and the count refuses a saved order. So the outbox stays, and with it `--id`. A held row still holds the whole file, which keeps a short payroll atomic |
| 8. A second name pays everyone | The same amount or memo in six days is held, and the count closes the race. [Later, nothing can tell](bugs/a-payroll-under-a-second-name-is-paid-again.md). A flag for new runs would be in every script, and so would say nothing |
| 9. Next year's "March" | The planner refuses a name after 90 days. It folds punctuation to a space, and the ledger compares bytes |
| 10. Orders are not sent in turn | They now are. A payee is split only if she fills an order, and then a proposal says that an earlier one must go first |
| 11. A late row ends a proposal | A payee who waits in one cannot be paid in that run. A draft with stale sums has lapsed |
| 12. "Stale" is not "unpaid" | The command plans again, up to eight times. `resend` says that the rows may have been paid |
| 13. Old programs | Level 3 refuses the old mark on ids, and a proposal of a `pay_many` or of several orders. Their other orders are payments by hand |
| 14. Adopting old payrolls guesses | None is adopted. Old payments hold the rows that they match, and a person answers |
| 15. The state grows | Rows count against the write budget, and a sum is bounded. They are never deleted |
| 16. A new kind falls through switches | Tests hold it to the daily limit, the second officer and a decline |
| 17. Privacy | An address's purses share their runs, but a key is shown only those of purses that it may read. Ids say nothing |

## What is left of the guessing

No likeness pays a row or passes over one. It only asks. Three periods remain: six days for a likeness in another run, 90 for the same row paid by hand, and the 25 of doubt after a restore.
The text that the last release's `--period` added to memos is read as that payroll's name. Otherwise April's wages would hold all of a half-paid May, and to skip them would leave half unpaid.

## Costs

- Every payroll needs `--run`, and level 3. So does the console's single payment need that level, since it is a run of one row.
- A payee in a run takes two rows of the hot state for ever: by their encoding, about 50 bytes and the memo.
- The deep audit holds a sum for each of them in memory.
- Two payrolls of one account take turns.
- A key that has spent its budget for refusals can begin a run, but waits to add more than 16 rows to one.
- By the encoding, a proposal holds about 7,500 rows with short memos, and held 12,000.

## Mistakes on the way

The rows of an order were first sorted by payee, as the old ids needed. The outside check demands the file's order, and nothing now needs another.
The reason why a proposal cannot be approved first gave the treasury's balance, which a registrar may not see.
A row that was refunded, paid again and then sent back asked its question a second time.
A model acting as a tester then found [five gaps](bugs/named-runs-first-had-five-gaps.md) on real nodes.

## 300,000 rows

A model that tried 0.3 as a new user waited 106 s for a proposal of 300,000 rows, and 52 s for a preview, on twelve busy cores. It was shown every row, and had 42 proposals to approve.
The command asked about each payee by itself, sixteen at a time, and each answer waited for a quorum.

| Option | Verdict |
|---|---|
| Ask with `recent`, and more at once | No new route, but 300,000 requests are half a minute of a region's peak |
| A page of payees for anyone | A stranger could try a thousand drawn account numbers at once |
| **A page of payees for treasurers and registrars** | They may list the names anyway. A member's payroll asks as before |

One run each, with the demo's ten nodes and the command on four cores that other work shared:

| | Seconds |
|---|---|
| Preview, before anything is paid | 8.5 |
| `--propose --yes`, in 37 proposals | 9.1 |
| Preview, while they wait | 22.5 |
| `approval approve --run` | 33 |
| Preview, once paid | 17.8 |

What is left is flat: a quarter is reading the file, a fifth printing the rows, and a third decoding 600 pages of the run and the history.
