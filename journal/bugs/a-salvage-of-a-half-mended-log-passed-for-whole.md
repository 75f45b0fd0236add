# A salvage of a half-mended log passed for whole

- Kind: wrong answer
- State: fixed
- Test: `consensus.TestASalvageOfAHalfMendedLogSaysThatItIsIncomplete`, `consensus.TestAHalfMendedLogIsNotTakenToHaveAllThatItPromised`

## How it showed

`backup salvage` on a node that was stopped while it fetched its log again gave none of sixty payments, and no warning. `backup restore --with-log` took the same log for complete.

## What caused it

Both asked whether the node was lost. Since [a rotten node keeps its standing](three-rotten-logs-ended-a-region.md), only its floor says that it lacks entries.

## How it was fixed

Both ask one function, which looks at the floor too.

## What it cost

Nothing.
