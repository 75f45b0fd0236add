# On a recent Linux, the scrub still read the page cache

- Kind: lost data
- State: fixed
- Test: `store.TestAScrubReadsTheDeviceThoughTheFileIsCached`

## How it showed

While its cost was measured. A scrub of a cached volume of 128 MiB read 23 MiB from the device, and one of 55 MiB of tables read 5. Rot in the rest would have been found only once the file had left memory.

## What caused it

It asked Linux to forget just the few pages that it was about to read. Linux caches a file in folios of up to 2 MiB, and forgets none of which only a part is named. The test read its whole file at once.

## How it was fixed

`Evict` widens its stretch to whole folios of the largest size. The test also reads in small pieces.

## What it cost

The scrub makes the reads of the device that it was meant to. A kernel with pages of more than 4 KiB can have larger folios still, and was not tried.
