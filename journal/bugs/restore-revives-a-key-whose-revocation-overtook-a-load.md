# A restore brings back a key whose revocation overtook the member's first load

- Kind: lost data
- State: open
- Test: `audit.TestARevocationThatOvertookTheFirstLoadIsRemembered`

## How it showed

Ada's first load of a purse was at sea when the backup was made. She then revoked a stolen phone, and word of that reached Holm before the load. Her region
was restored, every correction was booked, and the phone spent her money.

## What caused it

The later word opened the purse, so it never had that key and cannot list it as revoked. The backup remembers the load, so [no stop rests on that](restore-revives-a-key-that-a-new-purse-never-had.md).

## What was tried

Home was made to tell a new purse its keys in a control record too, which comes before any revocation in that stream. That passes this test. But with that record in a
gap the phone again spent all 100, and a load that was refused would open a purse. It was taken out.

One way is left to try. A confirmation could list each purse's live keys, with the place of the word that gave them. If home has forgotten that word, a stop could spare only those.

## Known issue

After a whole region is restored, a key that was revoked since the backup can work again if the member's first load of a purse was still on its way when they revoked it.
They must revoke it again before the fence is lifted.
