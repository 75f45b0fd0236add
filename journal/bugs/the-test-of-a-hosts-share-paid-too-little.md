# The test of a host's share paid too little

- Kind: weak check
- State: fixed
- Test: `ledger.TestForgedMoneyInPursesCannotStopTheExportsOfTheirHosts`

## How it showed

In a full run of `make mutants` at ef968b82, the planted bug `share-taken-by-purses` survived a test that it named.

## What caused it

The host paid 7. A share keeps room for small payments, so that fitted whatever the purses had taken.

## How it was fixed

The host makes a large payment too.
The planted bug is caught again.

## What it cost

Nothing.
