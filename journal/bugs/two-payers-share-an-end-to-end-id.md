# Two payers can share an `EndToEndId` across statements

- Kind: wrong answer
- State: open
- Test: `camt.TestTwoPayersShareNoEndToEndIDAcrossStatements`

## How it showed

It is what is left of [a find by a model acting as a tester](camt-statements-misled-their-readers.md). A reader that skips a repeated `EndToEndId` books only the first of two such payments.

## What caused it

That field is the order's id, which its payer chooses. A statement knows only its own entries.

## What was tried

Within one statement, a later entry has its `AcctSvcrRef` instead. Nothing was built for two statements.

## Known issue

It is in [the limits](../../docs/limits.md#known-issues).
