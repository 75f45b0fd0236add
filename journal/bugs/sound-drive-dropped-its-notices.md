# A sound drive was called damaged, and lost its newest notices

- Kind: wrong answer
- State: fixed
- Test: `drive.TestASoundDriveKeepsItsNoticesAfterFiveYearsOfAmendments`

## How it showed

After some 1,200 amendments, a drive that had called at forty regions was over the limit on notices.

## What caused it

Every region's copy of each amendment counted against the limit.

## How it was fixed

Each notice counts once.

## What it cost

Nothing.
