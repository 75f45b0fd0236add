# Purses that were founded in succession were weighed too lightly

- Kind: load
- State: fixed
- Test: `store.TestNoEntryCostsMuchMoreThanItsSizeWhateverCameBefore`

## How it showed

That test's attacks on purses had no deeds, and so failed at level 2 without measuring anything. Once they ran at both levels, a new one had a captured region
found one purse anew 500 times, with sixteen founders each. One entry read and wrote 5.5 MB.

## What caused it

A deed's links counted as work, and its founders did not.

## How it was fixed

Each founder after the first counts.

## What it cost

Loads of members who have several devices go in smaller bites. That was not measured.
