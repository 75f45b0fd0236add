# A thief's revocation at a purse froze the account at home

- Kind: security
- State: fixed
- Test: `audit.TestAThiefsRevocationAtAPurseDoesNotFreezeItsHomeAccount`

## How it showed

Skerry had been restored long before. After a cure, its corrections drafted a stop for Ada's only key, which the thief had revoked at her purse.

## What caused it

A confirmation that was made before her key history came listed that revocation as true.

## How it was fixed

It leaves out a revocation that may be a thief's, unless home has lost part of its books since.

## What it cost

Nothing.
