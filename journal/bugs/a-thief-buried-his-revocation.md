# A thief buried his revocation under others, and a restore brought his key back

- Kind: lost data
- State: fixed
- Test: `audit.TestAThiefCannotBuryHisRevocationUnderKeysThatHeAddsAndRevokes`

## How it showed

A thief with Ada's phone added and revoked 16 keys before she revoked his. Holm, where she has a purse, was told. Her region was restored, no stop was drafted, and he emptied her account.

## What caused it

A confirmation lists at most 16 revoked keys of a purse, and left out the older ones without saying so.

## How it was fixed

A purse whose list may not be whole is listed as such, and the stop freezes the account until registrars have recovered it.

## What it cost

A member whose purse has had more than 16 keys revoked must see a registrar after each restore of their region.
