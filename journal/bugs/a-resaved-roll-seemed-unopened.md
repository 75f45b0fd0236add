# A roll that had lost its leading zeros seemed unopened

- Kind: wrong answer
- State: fixed
- Test: `api.TestACopyThatHasLostItsLeadingZerosIsTheSameRoll`

## How it showed

One desk's spreadsheet had turned 000042 into 42. With that copy, 45,000 funded members were "to be opened or updated", and `fund` found nobody to fund. Two desks that opened at once rewrote each other's cards until one gave up.

## What caused it

Accounts were matched by the number's key, and cards by its spelling.

## How it was fixed

Cards are compared by the key too.

## What it cost

A roll no longer changes how a card spells its number. `account card` does.
