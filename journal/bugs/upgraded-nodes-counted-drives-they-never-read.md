# Upgraded nodes counted drives that they had never read

- Kind: lost data
- State: fixed
- Test: `archive.TestOnlyCopiesThatWereReadBackAndAreInReachCount`

## How it showed

A tester, which was a model, upgraded a region from 0.4, and later changed two archive drives for copies whose files were empty. `status` counted three copies, and the history went with the third drive.

## What caused it

The empty note of 0.4 was taken for whatever drives were mounted, at every start.

## How it was fixed

The first start writes those drives into the note. If it cannot, they count only once they are read.
Counting none was weighed and not built: each node of a rolling upgrade would have to read its whole archive three times before the next could go.

## What it cost

One synced file for each archived volume, at the first start. That start still takes 0.4's word for the drives that are mounted then.
