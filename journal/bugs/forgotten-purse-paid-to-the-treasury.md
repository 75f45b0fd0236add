# After a restore, a payment to a forgotten purse went to the treasury

- Kind: wrong answer
- State: fixed
- Test: `audit.TestAForgottenPurseThatNeverPaidAnyoneIsCreditedWhatItWasPaid`, `audit.TestAForgottenPursesPaymentPassesOverWhoeverHasItsNumberNow`, `audit.TestAfterARestoreOrARollbackEachMemberHasWhatIsTheirs`

## How it showed

A purse was opened after the backup, and was paid 7 from another region. After the restore it had its load again, and the treasury had the
7. After a rollback with no fence, a stranger who had been given the same number had it.

## What caused it

A payment names its payee by number. Only the purse's own exports tied that number to its home, and this one had made none.

## How it was fixed

An outcome now says whose purse each payee is, so the payer's region holds the destination's signed word for it. The correction carries that
home, and credits the purse by it.

## What it cost

Outcomes and corrections have a new field, and each import looks at its payee's account. A payer's region learns the home address of a purse
that it pays. An order holds 2,048 corrections, and not 4,096.
