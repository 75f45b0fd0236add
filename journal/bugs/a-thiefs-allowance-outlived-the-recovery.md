# A thief's standing allowance outlived the recovery

- Kind: security
- State: fixed
- Test: `ledger.TestAThiefsAllowanceEndsWithTheRecovery`

## How it showed

The registrars gave a robbed account a new key. With the next boat its whole balance went abroad, under an allowance that the thief had given.

## What caused it

A recovery changed keys and nothing else.

## How it was fixed

A recovery ends all of the account's standing allowances, and the deep audit demands it.

## What it cost

A recovered member must give her own allowances again.
