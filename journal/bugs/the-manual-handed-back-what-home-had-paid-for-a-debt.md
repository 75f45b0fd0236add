# The manual had the treasurer hand back what home had paid for a purse's debt

- Kind: wrong answer
- State: fixed
- Test: `losses.TestStoriesThatOnceWentWrongEndWell`

## How it showed

In one of 110,000 random stories, home paid a purse's debt of 11 to a number that only a thief's copy of the purse's region had given it. After the cure the sum was listed as unclaimed.
The treasurer paid it to her home account. Her total was right, but the purse still owed the treasury, and no round collected that.

## What caused it

The manual said only to pay the owner. Home's books show the debt as paid, so it is not drafted again.

## How it was fixed

The manual, and the search's treasurer, now pay the purse what it owes first. No rule of the ledger's and no clause of the oracle's changed.

The correction could have found the purse by its anchor, but that is one more condition in a correction.

## What it cost

One more step by hand.
