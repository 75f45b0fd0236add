# The same sums were booked twice if their rows came in another order

- Kind: wrong answer
- State: fixed
- Test: `ledger.TestSumsAreBookedOnceHoweverTheirRowsAreArranged`

## How it showed

A tester of the operator's tools found it. The trustees booked a sheet of corrections, sorted it, and signed it again with the same reason. A member was charged 23 twice.

## What caused it

The ledger knew booked sums by a hash of their rows, in the order given.

## How it was fixed

It hashes each account's net sum, in order of account. Sorting rows or splitting one changes nothing.

## What it cost

Nothing.
