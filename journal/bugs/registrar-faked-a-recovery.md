# One registrar passed his own account off as a recovered one

- Kind: lost data
- State: fixed
- Test: `web.TestOneRegistrarCannotPassHisOwnAccountOffAsARecoveredOne`

## How it showed

A registrar who was shown a new phone's key added it to an account of his own, opened under the member's name. The phone offered that account, she
took it, and he spent her wages.

## What caused it

The screen for a recovery offered every account that listed the key, and anyone may add any key to their own.

## How it was fixed

It offers only an account whose history says that it was recovered to this key, which takes two registrars, or one that this device has held before.

## What it cost

A read of the account's history, once.
