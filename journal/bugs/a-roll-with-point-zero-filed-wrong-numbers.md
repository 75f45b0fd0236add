# A roll with ".0" filed wrong numbers

- Kind: wrong answer
- State: fixed
- Test: `roll.TestARowIsReadRightlyOrRefusedAsPeopleSaveIt`, `api.TestARollThatWasBroughtInGoesOnThoughItsRowsWouldNowBeHeld`

## How it showed

A tester, which was a model, opened a roll whose numbers had been written as floats. Member `41.0` was filed as 41-0, and her phone gained a digit.

## What caused it

The point was taken for a separator.

## How it was fixed

A phone loses the `.0`. A member number is refused by line, in a roll and in a file of cards, unless its account is open already. To read it as 41 would have changed the key of such an account.

## What it cost

A number that truly ends in `.0` must be written with a hyphen.
