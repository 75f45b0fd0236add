# A review of corrections, restores and cures

An independent review asked of each fix whose money it leaves where.

## What held

- **Apply under any correction.** Read path by path for a panic, and none found. The randomised test covers every remedy and purpose.
- **Restores in a row.** Sixty stories of three restores each, of any region and from any earlier backup, with unproved corrections included, left every member with their own money.
- **A purse that a thief made up** stays frozen after a cure, whether its home or its host is then restored or rolled back, and if a plain restart came first.
  It is spendable after a rotation and a restart that declare no theft, as it is with no amendment at all. A later cure freezes it.
- **A key revoked at a purse's home** stays revoked there when home forgets the revocation.
- By reading, the spending of purses is summed when a confirmation is made, and never in apply. It reads each purse's whole history.

## What was found

Fixed: a [refunded forgery was taken again](../bugs/a-forged-payment-that-was-given-back-was-taken-again.md); a forged refusal let an
[allowance pass its cap](../bugs/allowance-drew-past-its-cap.md); a backup's caps, refunds and corrections could be doctored; a
[long reconciliation](../bugs/a-long-reconciliation-failed-the-deep-audit.md) failed the deep audit; and
[no version had been raised](../bugs/older-certificates-were-not-refused-as-older.md).

Open: a forgery [refunded after the cure](../bugs/forgery-refunded-after-the-cure-is-taken-again.md),
[forged money left in a purse](../bugs/forged-money-is-left-in-a-purse.md), and a purse's payment
[after two regions' restores](../bugs/two-restores-leave-a-purses-payment-with-the-treasury.md).

Not shown by any test: a proof ties an outcome to an export by a mark of 64 bits. A captured peer makes its own exports, and so could find two with
one mark in some 2³² tries. The undoing of a forgery rests on the cured region's word, and must, since nobody can show that it did not sign.

## The tests that the fixes changed

| Test | Verdict |
|---|---|
| A restart voids no order | Sound. It demanded the very bug. A peer's restart and a cure still void none |
| No changed confirmation changes the plan | As strict. Only a blank checkpoint's bytes are excused, and only if the plan is unchanged |
| The audit lists unclaimed money | Sound. The purse is now credited, and has its own test |
| Every field of an order is judged | The three excuses are true of its story. Six older ones have now gone |
| The feed across a restart, and the cost of one | As strict. Their orders name the new generation, and one more record is counted |
| The adversary | Stricter. An empty record has no field to change |
| The simulation's model | Right: it expected the treasury to get a forgotten purse's money. But it learns from the corrections which numbers were tied to a purse, so only the audit's tests would notice one left untied |
| Exports wait one by one | Sound. It demanded a refusal that was itself a bug, and its bounds on cost are unchanged |

The test of costs also demands an attack for each control record. That check ran only once all attacks passed, and then panicked at the first record
with no fields. It now accepts one, and the two new records have attacks.

## A second reading, of this review's own fixes

- **Refunded forgeries.** One fault, now fixed: a refund that a restore had forgotten was [not spared](../bugs/a-forged-payment-that-was-given-back-was-taken-again.md), so its payer was charged twice.
- **The allowance's cap, the deep audit's new checks and its bound on lines** held, by reading. The ledger and the audit sum refunds under the same keys, so no false alarm was found.
- **The changed tests** are as strict or stricter. The credit beyond its cap still takes 100 under a cap of 50, and the doctored backup now has 100 bytes of each row changed.
