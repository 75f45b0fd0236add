# A payroll with every memo corrected is paid again

- Kind: wrong answer
- State: open
- Test: `payroll.TestAFileIsNotPaidAgainWithEveryMemoCorrected`

## How it showed

Two rows of "Wgaes" were paid. With both corrected to "Wages", both were due again.

## What caused it

The ledger does not know files. A corrected file is known by a row that it shares with an earlier payroll, and this one shares none.

## What was tried

A corrected memo [is held back](a-row-with-a-corrected-memo-was-paid-twice.md) if some paid row is unchanged. Holding back every recent payment of the same amount to the same payee was not built:
it would stop the next invoice too, and another memo is how the console lets a treasurer pay twice. `--resume` could ask for that stricter rule, but the preview and the console would then disagree with it.

## Known issue

If the memo of every row that was paid is changed, the file counts as new, and is paid in full even with `--resume`. Finish a payroll before correcting its memos.
