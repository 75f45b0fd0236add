# A bad block was not mended until a whole sound store could replace it

- Kind: crash or hang
- State: fixed
- Test: `node.TestABadBlockIsMendedWheneverAnotherNodeHasItSound`, `store.TestRotAnywhereInTheTablesIsPatchedFromAPeer`, `store.TestTwoStoresWithRotInNeighbouringBlocksMendEachOther`, `store.TestAPatchKeepsWhatIsWrittenToAHoleMeanwhile`, `store.TestAPatchThatCannotBeProvedChangesNothing`, `store.TestAPatchNamesTheKeysThatNoNodeCanRead`, `store.TestAPowerCutAtAnyStepOfAPatchLeavesAWholeCommit`, `store.TestABadPageOfTheOpenVolumeIsPatchedOnlyWithItsOwnBytes`

## How it showed

With a bad block in all five stores, none was mended, though each block had sound copies. Nor was a damaged node while another was down, or with no room for a second copy of its rows.

## What caused it

The only repair of rows was to set the whole store aside and fetch another. That is rightly put off until the region can spare the node, and needs a donor with no damage at all.

## How it was fixed

A running node now patches its store. It asks any peers, damaged or not, for just the keys that it cannot read, and notes its own writes to them until it has come
as far as those peers had. The result must add up to its digest. Only then does it rewrite the keys of the bad table, and swap them in by one edit of
the manifest. A bad page of the open volume is fetched and proved in the same way. The old way remains for when three patches in a row have failed.

A bad block hides the whole range of keys that it spans, in every table, since it may hold a later write of any. If some rows are so hidden on every node in
reach, the patch fails, and names the key at which they begin.

A store that [needs the bad block to go on](stores-that-cannot-start-do-not-mend-each-other.md) is still replaced whole.

## What it cost

A patch reads the rows twice, at 48 MiB/s. The node applies nothing and answers no read while it rewrites a table's keys, which needs room for those alone.
Peers have one more kind of request.
