# `status` said that a region took payments with two nodes ready

- Kind: wrong answer
- State: fixed
- Test: `cli.TestARegionIsNotSaidToTakePaymentsWithFewerThanThreeNodesReady`

## How it showed

A tester froze three followers, and at once ran `status`. It said "takes payments, with only 2 of 5 nodes ready", when none could be taken.

## What caused it

A node says that it is ready for a moment after it has lost its quorum. The verdict had no case for one or two ready nodes.

## How it was fixed

With fewer than three ready it says that the region may take no payments. It cannot be sure, since the operator may be the one who is cut off.

## What it cost

Nothing.
