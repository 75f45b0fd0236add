# A revoked key reads and cancels if it was the last

- Kind: security
- State: fixed
- Test: `ledger.TestALastKeyThatAPurseRevokesReadsAndCancelsNowhere`

## How it showed

A tester, which was a model, had a thief and an owner revoke each other in a split. Home froze the account, and the thief went on reading it, and cancelled her payment. The judge of rights found the same after a restore that forgot a recovery.

## What caused it

A report or a stop that would leave no key froze the account in place of revoking the key. Reads and cancels pass a freeze, at home and at every other purse.

## How it was fixed

From level 5 the key is revoked, and the account is frozen with none. So the one question of whether a key is revoked covers spending, reading and cancelling everywhere.

## What it cost

She can neither read nor recall a purse until the recovery. Her purses come home meanwhile.
