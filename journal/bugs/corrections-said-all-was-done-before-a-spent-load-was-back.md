# Corrections said that all was done before a spent load was back

- Kind: wrong answer
- State: fixed
- Test: `cli.TestCorrectionsAreNotFinalUntilASpentLoadHasMetItsPursesDebt`, `audit.TestHomesRoundIsNotFinalWhileAThirdRegionMayShowThatALoadWasSpent`

## How it showed
The outside check broke promise 48 in `spent-load`, with seed 3575335213. A visitor had spent 30.00 of a load that a restored region forgot. While the load was on its way back,
`corrections` exited 0 in both regions and said that there was nothing to correct. She then kept the whole load, the treasury bore the 30.00, and the audit was exact.

## What caused it
A purse's debt was set only against loads that had already come back. A load still in flight, or a debt not yet booked, counted for nothing.

## How it was fixed
`corrections` says NOT FINAL and exits 1 while a load is stranded and its purse owes, or is about to be charged. The purse's region is told so until home has paid.
Home is told so too while any confirmation that could show such a debt is missing.

## What it cost
Step 4 of a restore may now exit 1 though its drafts are complete. Home needs every region's confirmation for a final answer, if any of its loads was stranded.
The command reads the confirmations more often. Its JSON has a new field, `unsettled`.
