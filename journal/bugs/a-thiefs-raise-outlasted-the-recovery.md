# A thief's request to end the daily limit outlasted the recovery

- Kind: security
- State: fixed
- Test: `audit.TestARecoveryEndsARaiseThatAThiefAskedFor`

## How it showed

A model acting as a tester asked for no limit with a stolen key. Registrars froze the account, recovered it and thawed it within a minute. A day later it had no limit.

## What caused it

A recovery ended standing allowances, and left a raise that was waiting.

## How it was fixed

From level 3 a recovery ends a raise that still waits, with a line in the history, and tells the purses.

## What it cost

A member whose own raise was waiting asks again. A raise that has already taken effect stays, and shows in her history.
