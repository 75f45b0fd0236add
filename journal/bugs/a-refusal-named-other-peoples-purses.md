# A refusal named the purses that other people had paid

- Kind: security
- State: fixed
- Test: `ledger.TestARefusalNamesNoPurseThatOthersPaid`

## How it showed

Ada paid a number on Holm that names nobody, and fetched the signed refusal. It gave the number and the home address of Ben's purse, which Dee had paid in the same slice.

## What caused it

A refusal is a whole outcome record, and an outcome lists the purses that its exports paid.

## How it was fixed

If an outcome names a purse, its refusals go in a record of their own.

## What it cost

One more control record for each outcome that has both.
