# An empty start wiped the mark, and a power cut could tear it

- Kind: crash or hang
- State: fixed
- Test: `consensus.TestAStartWithoutTheDataDiskLeavesTheMarkAsItWas`, `consensus.TestATornMarkProvesOnlyADiskThatHasTheWriteThatItWasFor`

## How it showed

After a blackout three nodes with second devices waited for an operator. One had started once before its data disk was mounted, or the cut had torn its last mark.

## What caused it

A node that started on an empty disk marked that disk's writes over the true disk's. And one damaged slot made the whole ring of marks void.

## How it was fixed

A node that knows that it has lost data writes no mark until it has caught up. If only the last mark is damaged, the one before it proves a log that has exactly one later write.

## What it cost

Nothing.
