# The purse of a forgotten account cannot be recalled or recovered

- Kind: lost data
- State: open
- Test: `audit.TestThePurseOfAForgottenAccountCanBeRecovered`

## How it showed

Eve's account was opened after the backup from which her region was restored. She then lost the phone that held her purse abroad. Neither
region's registrars could give the purse a new key, or take the old one away.

## What caused it

Only a purse's home account can change its keys from afar or recall it, and that account no longer exists.

## What was tried

Nothing yet. The trustees could be given an order that ties the purse to the member's new address. It would change a signed format, and
the audit would have to follow it.

## Known issue

If a restore has forgotten an account, its purses abroad can be spent only with the keys that they already have. If those are lost, have the
purse frozen where it is, and the trustees move its money to the member's new account with `reconcile --corrections`.
