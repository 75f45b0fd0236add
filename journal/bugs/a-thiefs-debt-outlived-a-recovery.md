# A thief's debt on the budget outlived a recovery

- Kind: crash or hang
- State: fixed
- Test: `node.TestAThiefsDebtDoesNotKeepTheOwnerFromAddingADeviceAfterARecovery`

## How it showed

A thief used up an account's budget for writing. After a recovery its owner could pay, but was told to wait when she added a second device.
With sixteen keys he could have made that two days.

## What caused it

To add a key, all that the account's keys owe must fit in one share, revoked keys' debts included.

## How it was fixed

A recovery forgives those debts.

## What it cost

Two registrars who recover their own account again and again can write more with each recovery. Each already gave them a new key, with whole shares.
