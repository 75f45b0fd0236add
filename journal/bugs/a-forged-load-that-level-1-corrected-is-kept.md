# A forged load that went home is kept, if level 1 corrected it

- Kind: lost data
- State: fixed
- Test: `audit.TestLossesFromBeforeTheSwitchEndAsTheyDidUnderTheRelease`

## How it showed

[The search over losses](../loss-search.md) found it among 100,000 random stories.
A thief's copy of Ada's home loaded her purse with 7, and a recall took it home. The trustees recovered with e1dfa224, and then switched.
When today's recovery had ended she still had the 7.

## What caused it

Level 1 charged the purse, found it empty, and booked the sum as held twice with no debt. Level 2 let that stand.

## How it was fixed

Forged money that level 1 did not take back is a case, less what keys that were never hers spent, and as far as the purse has sent money home. The purse then owes it, and home pays.
The first fix counted only the previous release's second charge, and 101,200 fresh stories found the one in which that was never drafted.

## What it cost

The trustees must approve it by name, and advance it. Forged money that was spent abroad stays forgiven, as level 1 had it.
