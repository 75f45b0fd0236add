# A restore revives a revoked plain phone

- Kind: security
- State: fixed
- Test: `audit.TestARestoreRevokesAPhoneOnlyIfItWasRevoked`

## How it showed

A tester, a model, revoked a member's plain phone, let her purse's region hear, and restored her home from an earlier backup. After `recover` the phone paid 300.00. No release had the bug.

## What caused it

Confined keys were left out of the list that purses are told. Home's confirmation and the stop used the same list, so no stop could revoke one.

## How it was fixed

A confined key [is listed like any other](../gateway-keys.md#purses).

## What it cost

[A purse does not know that a key is confined](a-purse-does-not-know-that-a-key-is-confined.md).
