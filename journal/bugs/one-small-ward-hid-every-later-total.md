# One small ward hid every later total

- Kind: lost data
- State: fixed
- Test: `roll.TestARowThatSumsUpOthersIsHeldWhateverItIsCalled`

## How it showed

A tester, which was a model, gave each ward of a roll a line of totals in Norwegian, and the first ward one member. No line was held, and the treasury paid three times the true sum. It also saw round subtotals, and a total that was a cent off, pass as members.

## What caused it

A subtotal that proved nothing by itself was added to the next block, so no later sum matched. Sums had to be exact.

## How it was fixed

The file is read on both with and without such a row, until a later sum says which is right. Several round subtotals prove each other, and a large sum may be off by rounding. [The rules](../roll-holds.md#subtotals-that-prove-nothing-alone) have the figures.

## What it cost

A few more ordinary files have a row held: 8 of 200 in whole tens, where 5 had.
