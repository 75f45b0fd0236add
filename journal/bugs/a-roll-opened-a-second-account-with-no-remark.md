# A roll opened a second account with no remark

- Kind: wrong answer
- State: fixed
- Test: `api.TestARollWarnsOfAMemberWhoHasJoinedInAnotherWay`

## How it showed

A tester, which was a model, brought in a roll that listed a member who had joined by invitation. She got a second account, and the console said nothing.

## What caused it

Other accounts were compared with the roll only by the numbers on their cards, and hers had none.

## How it was fixed

A row that is still to be opened has a warning if an open account with no number has its name, in any order of words. It is no fault, since namesakes are common, and the balance is paid once either way.

## What it cost

A plan holds the names of those accounts in memory.
