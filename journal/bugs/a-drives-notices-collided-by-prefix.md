# A drive's files of notices collided by prefix

- Kind: wrong answer
- State: fixed
- Test: `drive.TestARegionsOwnStatementIsNotTakenFromOneWhoseNumberBeginsAlike`

## How it showed

It was a lead from a model acting as a tester, and showed in a unit test. Region 2560's older copy of region 256's statement was taken for the one that 256 had left. That decides whether exports may pass damaged control.

## What caused it

The file was looked up by the prefix `from-256`.

## How it was fixed

Both look-ups use the whole name.

## What it cost

Nothing.
