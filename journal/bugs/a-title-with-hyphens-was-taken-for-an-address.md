# A title with hyphens was taken for an address

- Kind: wrong answer
- State: fixed
- Test: `sheet.TestATitleWithHyphensIsNoAddress`

## How it showed

A model acting as a tester headed a payroll "End-of-year bonus", and was told that line 1 had no amount.

## What caused it

The pattern for a mistyped address matched any three words with hyphens.

## How it was fixed

Hyphenated words and dates are prose, in a line that is otherwise a title and has no true address. A line with an amount is still never passed over.

## What it cost

Nothing.
