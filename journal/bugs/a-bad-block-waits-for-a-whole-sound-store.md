# A bad block is not mended until a whole sound store can replace it

- Kind: crash or hang
- State: open
- Test: `node.TestABadBlockIsMendedWheneverAnotherNodeHasItSound`

## How it showed

With a bad block in all five stores, none was mended, though each block had sound copies. Nor was a damaged node while another was down, or with no room for a second copy of its rows.

## What caused it

The only repair of rows is to set the whole store aside and fetch another. That is rightly put off until the region can spare the node, and needs a donor with no damage at all.

## What was tried

Nothing. The likely fix is to fetch only the damaged range of keys from a peer, and check it against the digest.

## Known issue

Damage to a node's books is repaired only while the other four nodes are up, one of them is undamaged, and the disk has room for a second copy. If all five are damaged, no emptied node can be refilled either.
