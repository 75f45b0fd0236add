# A payment whose memo ended in brackets held no row

- Kind: lost data
- State: fixed
- Test: `payroll.TestAMemoThatEndsInBracketsHoldsItsRow`

## How it showed

A model acting as a tester paid 100.00 by hand as "wages [May]", and then a row of 100.50 with that memo. Nothing was asked.

## What caused it

The brackets were taken for the period of a payroll of level 2, and cut from the payment but not from the row.

## How it was fixed

The payment is compared under both forms of its memo.

## What it cost

Nothing.
