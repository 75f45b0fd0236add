# A doctored backup verified, and sent a member's loads to its keeper

- Kind: security
- State: fixed
- Test: `audit.TestABackupWhoseIndexesWereDoctoredDoesNotVerify`

## How it showed

The keeper of a backup changed one row of the index of purses, so that Ada's purse was his own account. `backup verify` passed it, and after
a restore her loads were his.

## What caused it

The deep audit compared the accounts' rows with the history, and none of the indexes beside them.

## How it was fixed

It now holds to the history the index of purses, the forgotten numbers, the debts, the list of corrected exports, standing allowances,
invitations, revoked keys, and the regions in which each member has a purse. An independent review added caps, the sums refunded of each payment, and
what each correction says of its export. The sums of grants, the inflow under a cap and which purses are in doubt are still not checked.

## What it cost

The audit reads those rows once more.
