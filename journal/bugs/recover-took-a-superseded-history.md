# `recover` took a superseded history

- Kind: lost data
- State: fixed
- Test: `recover_twice.txtar`, `backup.TestAHistoryKnowsWhichOthersHoldMore`

## How it showed

A model acting as a tester found it, in two runs of two. After a second fire the operator named `history-0001` again. `recover` exited 0 without the payments in `history-0002`, and never mentioned it.
It read two more in the code: `backup restore --whole-region` looked at no other history, and nor did `recover` if the one named was contradicted.
It also saw `recover` call a node restored that had since run, and fail on `copy` once the follower was started as it had asked.

## What caused it

Only `recover` compared histories, and only those of one lineage that were not contradicted.

## How it was fixed

Every command that opens a history names those beside it that are newer or longer. A restore of a region refuses if one is of a later lineage, or goes further on the same side of a rollback.
The office passes over the history of the lineage that is running. A node that has run since its restore says so, and exits 6 unless its region still runs.

The tester's script now stops at the refusal, which it counts as a failure to set its scene. Its control passes.

## What it cost

To restore a superseded history on purpose, the newer one must first be moved out of the copy. A history that was copied elsewhere by itself has nothing to be compared with.
