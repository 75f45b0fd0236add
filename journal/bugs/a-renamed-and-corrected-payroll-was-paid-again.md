# A renamed and corrected payroll was paid again

- Kind: lost data
- State: fixed
- Test: `payroll.TestAPayeeOfAnotherRunIsHeldForSixDaysWhateverHerSumAndMemo`, `payroll.TestANameThatDiffersOnlyInMarksAndSpacesHoldsWhatTheRunItselfWould`, `payroll.TestAnOldPayrollWhoseOwnMemosEndInBracketsHoldsItsPayees`, `payrolls.TestSearchPayrolls`

## How it showed

Models acting as testers paid "May corrected", with new sums and memos, seconds after "May". They paid a mended address again under "payout 2031-05" after "pay-out 2031-05". A payroll of level 2 whose memos ended in brackets was paid again once they were gone.

## What caused it

Another run's payment held a row only if it had the same sum or memo. Folding makes a space of a mark, so a name that drops one is another. Brackets were believed to name a period.

## How it was fixed

Within six days the payee is enough. A run whose name differs only in marks and spaces holds rows as the run itself would. Brackets are not read.

## What it cost

A bonus in the week of the wages needs `--similar pay`, and so do daily runs.
