# A restore brings back a key that was revoked before the member's first load of a purse

- Kind: lost data
- State: open
- Test: `audit.TestAKeyThatAForgottenFirstLoadLeftOutStaysRevoked`

## How it showed

After the backup, Ada revoked a stolen phone, and then loaded her first purse on Holm. Her region was restored, every correction was booked, and the phone spent her money.

## What caused it

A stop names the keys that a purse has seen revoked, and this purse never had that key. Yet a record survives: the load, signed by her own region, lists the keys that could spend, and leaves it out.

## What was tried

Home was made to tell a new purse of the old keys, frozen, and then of the true ones. That passes this test. But it is lost when the load overtakes it, and it
gives revoked keys a place at the purse, which the deep audit rightly finds as forged. It was taken out.

Two ways are left to try. A control record could name the revoked keys and give them nothing. Or a stop could name the keys to keep, if the books knew which keys were added since the restore.

## Known issue

After a whole region is restored, a key that was revoked since the backup works again if the member opened their purse abroad only after revoking it.
They must revoke it again before the fence is lifted.
