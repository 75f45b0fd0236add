# Accounts that listed a member's key later hid her own

- Kind: security
- State: fixed
- Test: `ledger.TestLaterAccountsThatListAKeyDoNotHideItsOwn`

## How it showed

A tester of the core found it. Three thousand members added ten others' public keys, and each loaded a purse where those lived. Nine or ten of them then got only strangers' purses
from `GET /v1/accounts`, so a new device could not find its account.

## What caused it

A lookup reads a key's first 256 accounts, which were the oldest until [numbers were drawn](rollback-gives-out-a-number-again.md). The test of that ran on numbers in order.

## How it was fixed

A key's accounts are kept in order of slot, which is their age.

## What it cost

The store's format changed. Looking up a key's record takes one more read, which no payment does.
