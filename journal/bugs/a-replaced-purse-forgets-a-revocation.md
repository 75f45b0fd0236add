# A replaced purse forgets a revocation

- Kind: security
- State: open
- Test: `ledger.TestARevocationAtAPurseOutlastsThePurseAndItsSigner`

## How it showed

A model acting as a tester found it, in the last release too. With home out of reach, a second phone revoked a stolen key at the purse. That phone was later retired, and the purse replaced. The stolen key paid from the new purse.

## What caused it

Home never hears of a revocation at a purse, and goes on listing the key. The next purse takes the revocation over only if one of its founders or the region's registrars made it.

## What was tried

No fix was built. To take over every revocation would let a thief of home's checkpoint keys found a purse with a key of his own, and there bar hers from the purses that follow.
A fix must tell his revocations from those of a key that was once hers, which the new deed no longer names.

## Known issue

It is in [the limits](../../docs/limits.md#known-issues).
