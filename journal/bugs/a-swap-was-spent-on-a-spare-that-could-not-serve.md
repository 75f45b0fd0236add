# A swap was spent on a spare that could not serve

- Kind: crash or hang
- State: fixed
- Test: `cli.TestScripts/swap_only_in_backup`

## How it showed

A tester, which was a model, found it. A spare behind a shut firewall, or one that had just died, was swapped in for good.
Replacing it took the other swap, so a second dead node had to wait for the trustees.

## What caused it

The nodes went by any call from the spare in the last eight seconds. They could not call it, since an idle spare did not listen.

## How it was fixed

An idle spare answers at its peer port, and the node that takes the command calls it and checks its key before it proposes the
swap. A spare can still die just after that call, and its other two ports are not tried.

## What it cost

A spare of 0.4.0 does not answer, so it must be upgraded before upgraded nodes swap it in.
