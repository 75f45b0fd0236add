# A corrected row whose memo named no period was paid twice

- Kind: wrong answer
- State: fixed
- Test: `payroll.TestACorrectedRowIsNeitherPaidAgainNorCalledPaid`

## How it showed

A tester paid two rows of "Wages", raised one amount, and ran the file again. It was refused with a hint to `--resume`, which paid that payee in full a second time.
With both amounts raised, both were paid again with no word. So was a row that had been paid with `--period`, and was corrected without it.

## What caused it

Only a memo that named a period held back another amount. Ages were also reckoned from the account's newest line, so an idle account's last payroll never grew old.

## How it was fixed

An undated row is held back if the earlier payment was in a payroll that shares a row with this one, or in any payroll of the last 5 days. A file whose other memos name a new period is exempt. Ages are by the region's time.

## What it cost

Whoever pays the same people under the same memo twice in 5 days must add `--period`, or change the memo. A corrected memo was [dealt with later](a-row-with-a-corrected-memo-was-paid-twice.md).

[Named runs](../payroll-runs.md) have since replaced the code that this describes, and its test.
