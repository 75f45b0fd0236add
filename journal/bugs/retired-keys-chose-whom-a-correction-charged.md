# A thief with retired keys could choose whom a correction charged

- Kind: lost data
- State: fixed
- Test: `audit.TestRetiredKeysCannotMakeAPayerPassForAStranger`, `audit.TestRetiredKeysCannotMakeAStrangerPassForAPayer`, `ledger.TestCargoUnderRetiredKeysIsTakenUnderAFullListOfOutagesOnlyIfThatIsTrue`

## How it showed

A thief put Dee's true export of 7 under a checkpoint that listed no outage, and brought it first. After a restore the correction passed her by, so she kept the 7.
With an outage that he made up, a correction after a rollback took 7 from a stranger. The trustees were shown both as unproved, but the export was true, so they had no reason to refuse.

## What caused it

A correction [tells a payer from a stranger](a-correction-paid-a-stranger-after-a-rollback.md) by the outages in the checkpoint that proves it. New keys vouched for the records under old ones, and not for that list.

## How it was fixed

What is vouched for at each record is now a hash of the root and the outages below it. A correction goes by the last outage before its own record, so what a list says beyond that counts for nothing.

## What it cost

The vouched bytes of a statement have a new meaning, at the same size. Old cargo that lists 16 outages is taken only if its whole checkpoint is vouched for, and otherwise waits to be sent again.
