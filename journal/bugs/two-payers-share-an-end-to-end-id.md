# Two payers can share an `EndToEndId` across statements

- Kind: wrong answer
- State: fixed
- Test: `camt.TestTwoPayersShareNoEndToEndIDAcrossStatements`

## How it showed

It is what is left of [a find by a model acting as a tester](camt-statements-misled-their-readers.md). A reader that skips a repeated `EndToEndId` books only the first of two such payments.

## What caused it

That field is the order's id, which its payer chooses. A statement knows only its own entries.

## How it was fixed

For a local payment or refund from level 4, it is a hash of both accounts, the order, the time, the sum and which of the order's equal rows it is. Both parties' statements have the same one. The order's id has moved to `InstrId`.

## What it cost

Older lines keep their ids, or readers would import them twice. So a page of history says where level 4 begins in it, which costs a line nothing.
