# A hand-over's first signature still counts after it is replaced

- Kind: security
- State: fixed
- Test: `api.TestAFirstSignatureThatWasReplacedCannotBeCountersigned`

## How it showed

A registrar signed a recovery to one key, and then to another, which took its place at the desk. The first, with a second registrar's signature, was still accepted.
It takes two signatures, but a registrar who was deceived, and finds out, has no way to withdraw hers.

## What caused it

The first signature is on a whole recovery order, which every registrar can fetch. The note only keeps it, and no rule of the ledger reads a note.

## How it was fixed

The ledger keeps, for each drafted recovery and its registrar, the number of her note. Her signature counts only while that is the account's last. The deep audit checks the same.

Spending the old draft's id was rejected: one registrar could then void two others' recovery in a file, by noting it and replacing it. Having a recovery name its note would have changed an order of level 1.

## What it cost

One row for each first signature. A second registrar who signs just as the first signs anew is refused, and looks the member up again.
