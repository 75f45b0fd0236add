# A second hand-over to the same key succeeded, and revoked nothing

- Kind: lost data
- State: fixed
- Test: `later_orders.txtar`

## How it showed

A model acting as a tester had a stolen key revoke the one that an account had been handed to. Two registrars repeated the hand-over, and were told that it was done. The thief then paid out all.

## What caused it

Only the last recovery was looked at, and not the account's present keys.

## How it was fixed

The registry says whether the account has another key, and the command then fails and asks for a new one. To begin the hand-over afresh was tried, but the ledger refuses a recovery to a key that the account has had.

## What it cost

Nothing.
