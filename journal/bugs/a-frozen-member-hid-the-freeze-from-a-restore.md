# A frozen member hid the freeze, by a revocation behind the fence

- Kind: lost data
- State: fixed
- Test: `audit.TestAFrozenMemberCannotHideTheFreezeByARevocationBehindTheFence`

## How it showed

Ada's account was frozen after the backup, and so was her purse on Holm. Behind the fence she revoked a spare key. That thawed the purse, and Holm's
confirmation no longer listed the freeze. She spent both.

## What caused it

Each change of keys tells a purse the account's whole state. The restored books said "not frozen", and Holm took it for a thaw.

## How it was fixed

A visitor change says if it comes from behind a fence. Such a one changes the keys, but leaves a freeze of a closed generation in force, and in the confirmation.

## What it cost

A third value in the last byte of a visitor change, and a flag in an account's row. A purse whose thaw was lost with the old generation stays frozen until the fence is lifted.
