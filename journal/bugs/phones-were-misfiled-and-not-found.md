# Phones were filed as member numbers, and not found by their last digits

- Kind: wrong answer
- State: fixed
- Test: `membersearch.TestAPhonesLastSixDigitsFindItThoughTheyBeginWithZeros`

## How it showed

A model acting as a tester filed rows of `address,,phone`, and searched for `090123`.

## What caused it

An empty column was passed over as a spacer. A search dropped leading zeros before it counted digits.

## How it was fixed

With several optional columns, none is passed over (`sheet.TestAnEmptyOptionalColumnDoesNotTakeTheNextOnesCells`), and a member number in the form `+44…` is refused. A search keeps the zeros that it needs to make six digits.

## What it cost

A file of cards with spacer columns needs a header.
