# The follower stopped for good at a lost folder or a swapped note

- Kind: crash or hang
- State: fixed
- Test: `node.TestAFollowerClaimsOnlyWhatItsFilesWouldRestore`, `node.TestAFollowerGoesOnThoughTheEmptyFolderOfItsLogIsLost`

## How it showed

A model acting as a tester found it on real nodes: without `volumes/`, `ids/` or an empty `log/`, the follower never copied again. The test then swapped each file with its neighbour. That stopped it too, and once made it report a false contradiction.

## What caused it

It listed the folders before it would have made them. And a note's checksum does not say which note it is, so another's was read as an error or as zeros.

## How it was fixed

The folders are made first, and a missing one begins a fresh reading of the copy. A note with nothing of its kind in it counts as damaged.

## What it cost

Nothing.
