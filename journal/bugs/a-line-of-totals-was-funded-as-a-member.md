# A line of totals was funded as a member

- Kind: lost data
- State: fixed
- Test: `roll.TestARowThatSumsUpOthersIsHeldWhateverItIsCalled`, `roll.TestOnlyAPersonMakesAMemberOfARowThatLooksLikeTotals`

## How it showed

A tester, which was a model, numbered a roll down into its last row, "Total savings". The treasury paid 1261.00 for balances of 630.50.

## What caused it

A line of totals was known only by the bare English word, or as the last row with both the sum and the count.

## How it was fixed

A row is held if it is the sum of the whole file or of a block, wherever it stands. The word `member` in a column `answer` releases it. [The rule](../roll-holds.md) lets small round sums pass.

## What it cost

A few ordinary files need one answer. Two round balances and their sum, under a word that is not English, still pass, since nothing tells them from three members.
