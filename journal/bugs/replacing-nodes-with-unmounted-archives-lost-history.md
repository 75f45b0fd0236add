# Replacing nodes whose own archives were not mounted lost history

- Kind: lost data
- State: fixed
- Test: `survey.TestARegionIsNotHealthyWhileOnlyAMinorityCanReadItsArchive`, `archive.TestOnlyCopiesThatWereReadBackAndAreInReachCount`

## How it showed

A tester, which was a model, gave each node three drives of its own, and renewed the machines in turn with their new drives unmounted. `status --wait` passed after each. After the fifth, the archived volumes were nowhere.

## What caused it

A node took a peer's word that a volume was secured, and that word counted as three copies. A note from the backup of a home did the same.

## How it was fixed

A word or a note only keeps a volume from being fetched or called lost. It [counts for no copy](../archive-count.md). A region is not healthy while one or two nodes alone can read an archived volume, so the third replacement is stopped.

## What it cost

An archive that only one or two nodes have mounted is unhealthy. One that no node reaches is still only a warning, since it may be in a safe.
