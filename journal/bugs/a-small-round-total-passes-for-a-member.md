# A small round total passes for a member

- Kind: lost data
- State: limit
- Test: `roll.TestARoundTotalOfTwoMembersIsHeldInAnyLanguage`

## How it showed

A model found it while writing [the rules for lines of totals](../roll-holds.md). A roll of 100, 200 and 300, whose last row has a number and is called "I alt", funds three members.

## What caused it

A row is known for a total by its sum, or by an English word. Small round sums add up by chance.

## What was tried

A list of words in other languages has no end. To hold every such sum would hold ordinary files, in which 50 and 50 stand beside 100.

## Why no fix is possible

Apart from a name, which may be anything, the file is the same as one of three members.

## Known issue

It takes a round sum of two balances, or of one block among other rows, that no other total bears out. A total that is wrong by more than rounding passes too, and can hide those after it. The preview's total is then more than the old books'.
