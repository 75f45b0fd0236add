# A till's first closing needed the archive

- Kind: crash or hang
- State: fixed
- Test: `web.TestAFirstClosingNeedsNoArchive`

## How it showed

A tester, which was a model, closed the day on a new till while the stall's older sales were in an archive out of reach. It was told that the island was not answering.

## What caused it

A first closing keeps digests of up to 50,000 earlier lines, and asked for all of them.

## How it was fixed

It takes those that are in reach.

## What it cost

If a restore went back into the archived lines, that closing's cut would be found by dates.
