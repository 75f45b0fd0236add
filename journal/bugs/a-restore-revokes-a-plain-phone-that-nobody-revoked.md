# A restore revokes a plain phone that nobody revoked

- Kind: security
- State: fixed
- Test: `audit.TestARestoreRevokesAPhoneOnlyIfItWasRevoked`

## How it showed

A tester, a model, made a backup, let the gateway confine the key of a member with a purse, and restored her home. `recover` revoked the key for good. No release had the bug.

## What caused it

The purse was told that the confined key was gone, and a stop takes that for a revocation.

## How it was fixed

A confined key [is listed like any other](../gateway-keys.md#purses).

## What it cost

[A purse does not know that a key is confined](a-purse-does-not-know-that-a-key-is-confined.md).
