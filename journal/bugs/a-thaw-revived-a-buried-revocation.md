# A thaw gave an account back to the thief who had buried his revocation

- Kind: lost data
- State: fixed
- Test: `audit.TestAThawDoesNotReviveAKeyWhoseRevocationWasBuried`

## How it showed

A thief [buried his revocation](a-thief-buried-his-revocation.md), so a stop froze Ada's restored account. She asked a registrar to thaw it, and the thief emptied it.
If the account was frozen already, the trustees were not even told that its list of revoked keys was incomplete.

## What caused it

A confirmation gave an incomplete list as an ordinary freeze, which one registrar can lift, and which needs no stop if the account is frozen.

## How it was fixed

A confirmation says that the list is incomplete. That always calls for a stop, after which a thaw is refused until registrars have recovered the account.

## What it cost

A flag for each purse in a confirmation, and a third value in the last byte of a stop. Such a member needs two registrars and a new key, even if she was given one behind the fence, before the stop.
