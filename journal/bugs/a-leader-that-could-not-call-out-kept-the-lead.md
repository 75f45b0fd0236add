# A leader that alone could not call out kept the lead

- Kind: crash or hang
- State: fixed
- Test: `courier.TestALeaderThatAloneReachesNoOtherRegionGivesWay`, `courier.TestInATrueSplitNoNodeLaysClaimToTheLead`

## How it showed

One machine had lost its route to the terminal, and happened to lead. All exports waited, with no alarm, though the other four could have sent them.

## What caused it

Only the leader calls, and it could not tell its own fault from a split.

## How it was fixed

While the leader reaches nobody, followers probe too, and it gives way to one that gets through.

## What it cost

In a true split the followers' probes take a little of the link.
