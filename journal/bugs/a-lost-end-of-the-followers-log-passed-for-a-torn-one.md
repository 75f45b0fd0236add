# A lost end of the follower's log passed for a torn one

- Kind: lost data
- State: fixed
- Test: `node.TestAFollowerClaimsOnlyWhatItsFilesWouldRestore`

## How it showed

A model acting as a tester found it. The last segment rotted, was cut or was deleted. `backup verify` and `recover` exited 0, without payments that had been called copied.

## What caused it

Only the log said how far the log had reached, so damage showed only if a sound run lay beyond it.

## How it was fixed

The follower syncs its head to `reached.json` before it tells a node. A log that ends sooner is damaged, and so is one whose note is gone. A restore then needs `--until-damage`. A sector that cannot be read counts as damage too, where it used to stop the follower for good. See [the decision](../what-copied-means.md).

## What it cost

A second sync at each poll that brings entries. A copy that only the previous release has written has no note, and is read as before.
