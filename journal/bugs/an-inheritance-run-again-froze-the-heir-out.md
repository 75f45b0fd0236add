# An inheritance that was run again froze the heir out

- Kind: wrong answer
- State: fixed
- Test: `cli.desk.txtar`

## How it showed

The second registrar ran `account hand-over --heir` once more after the key had changed. It froze the heir's account, and said that it waited for a second registrar.
No second signature could help, since the ledger refuses a recovery to a key that the account has had.

## What caused it

The command could not tell a hand-over that had been carried out from one that had not begun. In both cases nothing waits.

## How it was fixed

The registry gives the key of a hand-over that was carried out. For that key the command begins nothing, and closes and thaws an heir's account that is still open.

## What it cost

A field in the API. An account that is closed and frozen stays frozen, and the command says so, because the freeze may be a later one.
