# A balance did not say that its region had been restored

- Kind: wrong answer
- State: fixed
- Test: `cli.killed_restore.txtar`

## How it showed

`balance` in a fenced region printed a figure that might lack the latest payments, and no more.

## What caused it

The text left out a field that the JSON had.

## How it was fixed

It says so.

A region on hold after a long outage is fenced too, and `balance` and `audit` said that it had been restored. They now name both causes.

## What it cost

Nothing.
