# Waiting for an export succeeded though the money came back

- Kind: wrong answer
- State: fixed
- Test: `cli.books.txtar`

## How it showed

`export --wait` exited 0 whether the money arrived or was returned.

## What caused it

It told only settled from pending.

## How it was fixed

A refund exits 3.

## What it cost

A script that took 0 for "settled" must take 3 too.
