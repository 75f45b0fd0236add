# The purse of a forgotten account cannot be recalled or recovered

- Kind: lost data
- State: fixed
- Test: `audit.TestThePurseOfAForgottenAccountCanBeRecovered`, `audit.TestRegistrarsAbroadCannotTakeAPurseThatItsHomeMayKnow`, `audit.TestAHomeThatLearnsOfItsPurseAgainTakesItBackFromARecovery`

## How it showed

Eve's account was opened after the backup from which her region was restored. She then lost the phone that held her purse abroad. Neither
region's registrars could give the purse a new key, or take the old one away.

## What caused it

Only a purse's home account can change its keys from afar or recall it, and that account no longer exists.

## How it was fixed

Once home has restated all its purses and left this one out, two registrars of the region that holds it can recover it, with the order that
recovers any account. Any later word of home's outranks that.

## What it cost

Two registrars who conspire can take such a purse, as they can any account in their region. An account's row has one more flag.
