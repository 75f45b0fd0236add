# A cure for stolen keys freezes the purse of a forgotten account

- Kind: lost data
- State: open
- Test: `audit.TestThePurseOfAForgottenAccountOutlivesACureForStolenKeys`

## How it showed

Eve's home forgot her account in a restore, and later had its keys stolen. After the cure her purse abroad stayed frozen.

## What caused it

After a theft only home's new word can tell a member's keys from a thief's, and home no longer knows hers.

## What was tried

Such purses are now thawed after any other restart. To thaw them after a theft would hand the thief every purse that he had made up or given
a key. Sending their money to the home treasury, to be claimed there, has not been tried.

## Known issue

If a region has forgotten an account in a restore and is later cured of stolen keys, that account's purses abroad stay frozen. The trustees
must move the money to the member's new account with `reconcile --corrections`.
