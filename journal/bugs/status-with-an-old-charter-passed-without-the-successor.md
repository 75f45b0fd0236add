# With an old charter, `status` passed without asking a successor

- Kind: wrong answer
- State: fixed
- Test: `cli.TestARegionIsNotHealthyIfItHasANodeThatWasNotAsked`

## How it showed

A tester of the operator's tools found it. For some seconds after a replacement, `status` at a desk with the old charter exited 0, though the successor, a voter, had been killed.

## What caused it

It asked the five nodes that its own charter named. The one that had been replaced still said that it was ready.

## How it was fixed

Each node already lists the nodes in its charter. If any of those was not asked, the region is not called healthy, and the verdict says to update the charter.

## What it cost

Nothing.
