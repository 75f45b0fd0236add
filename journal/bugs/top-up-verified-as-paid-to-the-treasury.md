# A top-up's certificate was read as a payment to the treasury

- Kind: wrong answer
- State: fixed
- Test: `cli.books.txtar`

## How it showed

`verify` said that a member's top-up of her own purse had gone to account 0.

## What caused it

It knew a purse's load, and not a grant.

## How it was fixed

A member's grant is described as going to her purse.

## What it cost

Nothing.
