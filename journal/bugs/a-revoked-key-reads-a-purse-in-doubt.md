# A revoked key reads a purse that is in doubt

- Kind: security
- State: fixed
- Test: `api.TestAPurseThatMayHaveForgottenARevocationIsShownToNobody`

## How it showed

A tester, which was a model, restored a purse's region from a copy that lacked a revocation. The purse took no order, but the stolen phone read its whole history.

## What caused it

Reads were turned away only after a cure, and not after a restore.

## How it was fixed

They ask the same question as orders. The command line and the wallet find such a purse without reading it, so that a key can still be revoked there.

## What it cost

After a restore no visitor reads her purse until cargo has come from her home.
