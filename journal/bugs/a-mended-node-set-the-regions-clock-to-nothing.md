# A node that had mended its log set the region's elapsed time back to nothing

- Kind: wrong answer
- State: fixed
- Test: `consensus.TestANodeThatStartsRaftAgainKeepsTheTimeOfWhatItHasApplied`

## How it showed

The simulation found it, on the fresh seed 9290172155032029479 at ad14dce2. After a blackout a node made use of more of its rotten log, applied all of it, and was elected. The elapsed time
went from 3,380 ms to 1,452. The same stamp counts eras and outages, so expired orders could have revived, and a long outage gone unnoticed.

## What caused it

Such a node starts raft again without restarting, and recalls the time from its log, or else from its note of what it has applied. That note lacked the stamp, which only the store's copy had.

## How it was fixed

The note carries the newest stamp too. The seed passes.

## What it cost

Nothing.
