# Review: the new recovery, its changed tests, and clerks' files

By a tester who wrote none of them. The fixes below are the tester's own, and nobody else has read those.

## The tests that changed since the previous release

Every removed or changed line of a test, a script or the outside check was read, as of "losses: bound the search's memory, and remember more in a soak".

| Change | Verdict |
|---|---|
| Thefts from purses: some 40 tests deleted, and others moved to level 2 | **Lost.** Until the switch, today's ledger still lists thefts, undoes a thief's revocations and reads long purses in stretches. 47 are restored as they were, in `internal/lab/level1`, with the previous release drafting. All pass |
| The guards against lying peers: claimed debts, disputed charges, forged refusals | As strict. One bound is wider by design: a region that lost nothing may ask for all that came home, not only its void refunds, and is never believed unasked |
| Caps that come back from statements | Moved to level 1 |
| Refunds of forged payments, and sales that were paid twice | Stricter: nothing is left held twice |
| Tests of closed bugs, which were expected to fail | Now must pass |
| `TestARecallThatACorrectionAnsweredTakesNoLaterPayment` | **Weaker,** by a stated cost: a later gift goes home too |
| `TestNoMoreThanAPaymentIsRefundedThoughARestoreBringsBackARefundThatBothForgot` | **Weaker.** A refund of 10 that was made again now costs the trader the whole 15. The two orders cannot be told from two refunds |
| `TestAnAccompliceWithForgedMoneyCannotStopHisRegionsLargeExports` | **Narrower.** He can use up the cap, and the test renews it |
| Three tests of a purse that must not go home again | The same balances, but only after the loop |
| `TestCorrectionsAreNotFinalUntilASpentLoadHasMetItsPursesDebt` | Only home's round must now be unfinished. That is enough, since the loop ends only when every region's does |
| The outside check's loop, `stolen-purse` and `forgotten-sales` | As strict or stricter. Its bound on collections is per region, not per purse. It does not know of the wider bound below |
| Amounts, withheld balances, backups' keys, seeds, browsers and other set-up | As strict. `"1,250.00"` and semicolons are now read, by intent |

## The search's oracle

Its three late relaxations concern only where Ada's money is, and each matches a stated limit. No clause on how much she has was loosened.
It does not judge the treasuries in a story that leaves a purse in debt, or in which a thief spent or was waived. It has no thief at a purse of level 1.
After these fixes, 101,200 fresh stories had one wrong, which is fixed too.
The search gained two moves, `splurge` and `spare`, and a family for each. With them it allows a debt that her next load will repay, a trader's gain from a waived refund, and one more round after a purse is retired.

## On real nodes

Three regions were founded by the previous release. One was restored, half corrected, upgraded and switched, and then rolled back and cured. Another was lost, and reopened by `recover`.
Sales, refunds, loads and recalls were in flight each time, and the audit balanced at the end. No thief forged anything there, and no boat sailed.

- [A retired purse's debt was never repaid.](../bugs/a-retired-purses-debt-was-never-repaid.md) Its first fix [let a thief's debt reach home](../bugs/home-pays-a-thiefs-purse-whose-load-it-booked.md), which the search caught.
- [A waived refund let a sale stay paid twice.](../bugs/a-waived-refund-let-a-sale-stay-paid-twice.md)
- [A theft that was found after the switch was not repaid.](../bugs/a-theft-that-was-found-after-the-switch-was-not-repaid.md) This one was found by reading.
- A second round failed on the first one's files. The loop also waited for ever behind a cap that a restart had filled, and did not say so. The runbook and the message now do.
- `recover` cannot end by itself if a region that holds members' purses has ever had a restart with a third. Their trade is not shown to its operator, so she must be sent their files. It now says so.

## As a clerk

- [A payroll's row was paid again unasked,](../bugs/a-payroll-row-was-paid-again-unasked.md) in three ways. One case remains, which [the design](../files-that-people-save.md) states.
- These held: two runs of a payroll at once, a members' file after a key was revoked or a name changed, passphrase files with a byte order mark, and bad addresses and names at the founding.
