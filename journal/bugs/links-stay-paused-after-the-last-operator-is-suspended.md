# Links are paused again after the last operator is suspended

- Kind: crash or hang
- State: fixed
- Test: `api.TestAPauseThatWasUnderWayDoesNotFollowItsOperatorsSuspension`

## How it showed

A tester, which was a model, kept asking for a pause while the key was suspended. The links resumed, and were paused again for good.

## What caused it

A pause that lost its compare-and-set to the suspension was tried again, and its operator was not judged again.

## How it was fixed

She is judged after each reading of the count that the pause names.

## What it cost

Nothing.
