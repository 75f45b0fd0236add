# The drill blamed the ledger for outcomes that it lacked

- Kind: weak check
- State: fixed
- Test: `drill.TestAFloodThatLosesItsFollowerFailsSaysWhyAndStillJudgesTheMoney`

## How it showed

In a model's floods that [shut the follower out](a-crowded-door-shut-the-follower-out.md), the checker called P2, P4, P5 and P8 broken, and later P4 alone. That was a suspected wrong answer.

## What caused it

There was none. In the first case the region had credited the exports and refused to certify their outcomes, so the checker had no word of the credits that it saw.
In the second the region had skipped the exports, and said so, and the drill never unloaded them again.

## How it was fixed

Either still fails the run, and the report now says why. The drill then unloads and loads again, so that the money is judged too. With the follower killed at each of those moments and brought back, every other promise holds.

## What it cost

A run that fails may take two and a half minutes longer. The checker itself is unchanged.
