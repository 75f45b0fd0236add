# A roll's row was taken for a comment

- Kind: wrong answer
- State: fixed
- Test: `roll.TestNoRowIsPassedOverForANumberSign`

## How it showed

The row `# 2,Bo,5.00` was in neither the preview's total nor its faults. An address whose second line was `#4 Harbour Rd` had the whole file refused. `#N/A` was accepted as a name, which never changes.

## What caused it

The roll shared the payroll's rule for comments, which looks only at the start of each line.

## How it was fixed

A roll has no comments. A spreadsheet's error in any cell is that row's fault.

## What it cost

A note below the header must be deleted.
