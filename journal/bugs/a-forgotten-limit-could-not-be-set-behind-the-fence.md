# A forgotten daily limit could not be set again behind the fence

- Kind: lost data
- State: fixed
- Test: `audit.TestADailyLimitCanBeLoweredBehindTheFenceAndNotRaised`

## How it showed

A model acting as a tester found it. A restore forgot a limit of 5.00. The manual said to set it again before the reopening, which the region refused. 100.00 left as the fence was lifted.

## What caused it

The list of orders that pass a fence was older than daily limits.

## How it was fixed

From level 3 a limit passes, from the member or from registrars, unless it is higher than the one in force.

## What it cost

A region that comes back at level 2 still refuses it. Freeze such an account instead.
