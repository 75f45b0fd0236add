# A closed account was reported as opened

- Kind: wrong answer
- State: fixed
- Test: `cli.whose_account.txtar`

## How it showed

`account open` for a member whose account had been closed printed the closed account's address, and exited 0.

## What caused it

The order is named for its members, so that a repeat opens nothing twice, and the old receipt was believed.

## How it was fixed

A repeat asks whether each account is still open. For one key it then opens another, once. A file that is run again names the
closed accounts, and fails.

## What it cost

A repeat makes one read for each row.
