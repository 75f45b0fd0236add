# A rounded-up repayment was returned again

- Kind: lost data
- State: fixed
- Test: `payback.TestAnySumPaidToAPursesHomeMayHaveRepaidIt`, `web.TestASumThatWasRoundedUpAndRepaidToAPursesHomeIsNotReturnedAgain`

## How it showed

A tester, which was a model, paid 19.50 from a purse by mistake, and had 19.51 repaid by hand to her home address. `mistake return` returned 19.50 again, with no warning.

## What caused it

A payment to someone who lives where she does counted only if it was the very sum, or less.

## How it was fixed

It counts whatever its sum, in the command and in the pages. A bound such as twice the sum would only have moved the hole.

## What it cost

A payee who has since paid a larger sum to another resident of her island is warned too.
