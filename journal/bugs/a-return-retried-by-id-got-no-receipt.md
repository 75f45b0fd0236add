# A return that was retried by its id got no receipt

- Kind: wrong answer
- State: fixed
- Test: `cli.repaid_by_hand.txtar`

## How it showed

A tester, which was a model, repeated `mistake return --id`, as the hint after a lost answer says. It exited 2, and advised a `refund`. So did `mistake ask` once the payment had been returned.

## What caused it

Both judged the request by a history that already held their own order.

## How it was fixed

Given an id that the history has, they read the account as it was before that order. So they make the same order again, and get its receipt.

## What it cost

Nothing.
