# The follower adopted rot in a file whose checksum was lost

- Kind: lost data
- State: fixed
- Test: `node.TestAFollowerClaimsOnlyWhatItsFilesWouldRestore`

## How it showed

A model acting as a tester found it on real nodes. With a volume and `checksums.json` both spoilt, the follower took a base and called all copied, while `backup verify` failed.

## What caused it

A file with no checksum was given that of whatever it held.

## How it was fixed

Such a file is fetched again. A base that fails part way saves the checksums of the files that came.

## What it cost

After losing its checksums, or its power during a base, the follower fetches again the files that they covered.
