# A forged load that level 1 could not take back was kept, if the purse's region had been restored

- Kind: lost data
- State: fixed
- Test: `audit.TestLossesFromBeforeTheSwitchEndAsTheyDidUnderTheRelease`

## How it showed

[The search over losses](../loss-search.md) found it in one of 9,200 random stories. A thief's copy of Ada's home loaded her purse with 7, and the purse's region was restored.
She paid 6 of it abroad. The trustees recovered with e1dfa224, which took back only 1, and then her payment came back. After the switch and today's recovery she still had the 6.

## What caused it

[Such money is a case](a-forged-load-that-level-1-corrected-is-kept.md) only as far as the purse's lines show that it sent money home.
A homecoming that a restore forgot has a correction in place of its line. And a payment that came back was counted as spent.

## How it was fixed

The case's target counts both. No correction changed.

## What it cost

As before, the trustees approve it by name. Forged money that she spent, and that did not come back, stays forgiven unless she has ever sent home or had returned as much.
