# A roll took a whole sum for a debt

- Kind: lost data
- State: fixed
- Test: `roll.TestARowIsReadRightlyOrRefusedAsPeopleSaveIt`

## How it showed

A tester, which was a model, wrote balances as `1 250,-` and `300.-`. Both members were opened with nothing, and their letters said that they owed those sums.

## What caused it

Any final dash was a minus.

## How it was fixed

A final dash is a minus only after a digit or the currency. These cells are refused by line, as in a payroll.
Reading them as whole sums was weighed and dropped, since amounts have one rule for the commands and the pages.

## What it cost

Such a column must be saved as plain numbers.
