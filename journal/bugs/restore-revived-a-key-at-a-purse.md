# After a restore, a key that its home had revoked could spend a purse

- Kind: lost data
- State: fixed
- Test: `audit.TestAKeyRevokedAtHomeCannotSpendAPurseInARegionThatForgotIt`, `audit.TestARevocationMadeAtAPurseCanBeMadeAgainBeforeItThaws`

## How it showed

Ada revoked a stolen phone at home, and loaded her purse on Holm. Holm was restored from an older backup, a correction gave the purse its
load, and the fence was lifted before word came from home. The phone spent it all.

## What caused it

A restored region trusted the keys that its backup had for visitors' purses, though their homes knew better.

## How it was fixed

A region that has lost history, by a restore or a fork, holds every purse in doubt until its home has restated its keys. Meanwhile the
holder can still revoke a key there.

## What it cost

Travellers in such a region cannot spend their purses until cargo has come from their home, which in a split may take weeks.
