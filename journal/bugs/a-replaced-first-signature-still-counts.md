# A hand-over's first signature still counts after it is replaced

- Kind: security
- State: open
- Test: `api.TestAFirstSignatureThatWasReplacedCannotBeCountersigned`

## How it showed

A registrar signed a recovery to one key, and then to another, which took its place at the desk. The first, with a second registrar's signature, was still accepted.
It takes two signatures, but a registrar who was deceived, and finds out, has no way to withdraw hers.

## What caused it

The first signature is on a whole recovery order, which every registrar can fetch. The note only keeps it, and no rule of the ledger reads a note.

## What was tried

Nothing yet. A cure must spend the old draft's id in the ledger, or have a recovery name its note. Restores and the deep audit would have to carry either.

## Known issue

A registrar who signed a hand-over to the wrong key cannot take that back by signing another. A second registrar who kept the first can countersign it for seven days, unless the account is recovered first. Have the right hand-over countersigned at once.
