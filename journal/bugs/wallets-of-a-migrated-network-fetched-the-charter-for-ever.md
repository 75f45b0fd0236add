# Wallets of a migrated network fetched the charter after every answer

- Kind: load
- State: fixed
- Test: `web.TestADeviceAsksOnlyOnceAboutTheGenerationsOfAMigratedNetwork`

## How it showed

By reading. A migrated network begins at generation 1, with no amendment.

## What caused it

A generation stayed news until the device had read the newest amendment, and there was none to read.

## How it was fixed

A charter with no amendments needs none.

## What it cost

Nothing.
