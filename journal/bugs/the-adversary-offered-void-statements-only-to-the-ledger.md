# The adversary judged void statements only by what the ledger took

- Kind: weak check
- State: fixed
- Test: `adversary.TestEveryPromiseHoldsAgainstValidKeys`

## How it showed

In a full run of `make mutants` at ef968b82, the planted bug `void-keys-sign-statements` survived a test that it named.

## What caused it

The ledger also drops any statement by keys since replaced. That hid whether void keys pass verification, on which an audit relies.

## How it was fixed

After the cure each forged statement must also fail verification.
The planted bug is caught again.

## What it cost

Nothing.
