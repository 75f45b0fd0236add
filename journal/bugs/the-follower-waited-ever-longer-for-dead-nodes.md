# The follower waited ever longer for dead nodes

- Kind: crash or hang
- State: fixed
- Test: `cli.TestAFollowerWaitsLongerOnlyWhileNoNodeAnswers`

## How it showed

A model acting as a tester found it. With two nodes silent, a payment waited 16 s to be copied.

## What caused it

Each node had a timeout of its own, which doubled until that node answered.

## How it was fixed

There is one timeout. It doubles only after all five have failed, and any answer resets it.

## What it cost

On a very slow link, a long entry takes a round of all the nodes for each doubling.
