# New terms left a purse empty when an old grant was refused

- Kind: crash or hang
- State: fixed
- Test: `ledger.TestNewTermsFillAPurseThoughAnOldGrantIsRefused`

## How it showed

A member called off a trip while a grant was at sea, and then gave the allowance again. With all cargo delivered, the purse held nothing.

## What caused it

The new terms asked for nothing, since a request was outstanding, and a request that ends in a refusal or a decline asks for nothing either.

## How it was fixed

The allowance remembers that terms came meanwhile, and asks once more when the request ends.

## What it cost

One more flag in an allowance's row.
