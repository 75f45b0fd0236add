# A payroll with every memo corrected is paid again

- Kind: wrong answer
- State: fixed
- Test: `payroll.TestACorrectedRowIsNeitherPaidAgainNorCalledPaid`

## How it showed

Two rows of "Wgaes" were paid. With both corrected to "Wages", both were due again.

## What caused it

The ledger does not know files. A corrected file is known by a row that it shares with an earlier payroll, and this one shares none.

## How it was fixed

A file is also known by its payees and amounts. If it repeats most of those of a payroll of the last 90 days, the rows are held back, unless they name another period.
Periods are compared by their meaning: on the demo, one file had been paid four times, as `2027-01`, `January`, `Jan` and `january 2027`.

Holding back every repeated sum was rejected, since some payee of a long payroll always has one by chance. So was a window of under a month, which pays a file that is corrected late.
A stricter rule for `--resume` alone would have made the preview and the console disagree with it.

## What it cost

The next invoice for the same sum needs a period, even in a file of its own: nothing tells it from a corrected one. So that case of `payroll.TestACorrectedRowIsNeitherPaidAgainNorCalledPaid` now expects no payment.
The console offers a period for a typed payment that is held back. A file whose every memo is changed from April to May is still taken for May's.

At first it also held back `40 hours` and `13th month` after `Wages of week 7` and `Nets`, which nobody would call a correction. Now a file is paid if every memo has words and a number, names no period,
and shares no number or initial with its payee's earlier memo. Paying whenever the words differ was rejected, since that pays `Salary` after `Wages`. A clerk who replaces every `Wages` by `40 hours` does pay twice.

[Named runs](../payroll-runs.md) have since replaced the code that this describes, and its test.
