# Old twin mandates can both be collected

- Kind: lost data
- State: open
- Test: `ledger.TestMandatesThatDifferOnlyInSpellingAreOneToThePayeesOwnOrders`

## How it showed

A model found it while fixing [a lowered mandate](a-lowered-mandate-left-its-twin-in-force.md). With 0.4, a member could give one payee two mandates whose names differ only in spelling. A payee who signs his own orders can collect under each.

## What caused it

The ledger compares names byte for byte.

## What was tried

`collect` and the pages count the two as one, and `mandate give` and `mandate end` end the twin. The ledger could compare plain forms only with a frozen Unicode table of its own, and by merging the twins that it has at a new level. That was weighed, and not built.

## Known issue

She signed both, and her list shows both. She can end either.
