# A region with archived volumes could not confirm its trade

- Kind: crash or hang
- State: fixed
- Test: `archive.TestAViewThatGoesBackAndForthFetchesEachArchivedPageOnce`

## How it showed

After a restore, `recover` could not get the word of a neighbour whose archive was in reach. On four busy cores, `confirm` of 6,091 exports said busy for 15 s, and took 1.8 s once the volumes were back on the nodes.

## What caused it

Each outcome's proof is cut from the same few pages as its neighbours'. Every reading of one looked for the node's own file, checked that its disk was still mounted, and then opened and decrypted a copy. Peers have five seconds to sign a page.

## How it was fixed

A view keeps up to 64 pages that it has fetched. The same confirmation then took 4.0 s from the archive. Each figure is of one run.

## What it cost

Up to 256 KiB for each view that reads the archive.
