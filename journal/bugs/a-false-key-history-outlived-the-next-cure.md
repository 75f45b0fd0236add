# What a false key history did outlived the next cure

- Kind: security
- State: fixed
- Test: `audit.TestAMemberWhoWorksWithAThiefGainsNothing`

## How it showed

A thief who had the new keys too left one of Ada's devices out of her history. Her own spending was repaid, and a lost phone that she had revoked at the purse
came back. A second cure put neither right.

## What caused it

An undone revocation left no trace, and a purse that had only its owner's keys was not looked at again.

## How it was fixed

The purse remembers the revocations that it has undone, and makes one again if a later history has its signer. A purse that has been repaid is always looked at again.

## What it cost

A longer row. Until the second cure, the lie stands, as any of a captured region's does.
