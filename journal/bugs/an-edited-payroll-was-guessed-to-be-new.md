# An edited payroll was guessed to be new, and paid twice

- Kind: wrong answer
- State: fixed
- Test: `payroll.TestACorrectedRowIsNeitherPaidAgainNorCalledPaid`

## How it showed

A paid file was paid again if every "Wages" became "40 hours", if every memo changed and only one sum stayed, or if its amounts were corrected six days later. So was a row whose amount and memo had both changed.
The other way round, `--resume` left out rows that matched by chance, and exited 0.

## What caused it

A row had to be either paid or due, so rules about shares, initials and days chose between the two. Each rule had been added to undo a mistake of the last.

## How it was fixed

A row can be [similar](../similar-rows.md), which stops the run until a person answers. Those rules are gone.

## What it cost

More questions. Whoever pays the same people under memos that name no period needs `--period` or `--similar pay`.

[Named runs](../payroll-runs.md) have since replaced the code that this describes, and its test.
