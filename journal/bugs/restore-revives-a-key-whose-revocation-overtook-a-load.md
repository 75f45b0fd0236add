# A restore brought back a key whose revocation overtook the member's first load

- Kind: lost data
- State: fixed
- Test: `audit.TestARevocationThatOvertookTheFirstLoadIsRemembered`, `audit.TestARevocationThatOvertookAFirstAllowanceIsRemembered`, `audit.TestARestoredHomeCannotGiveAPurseAKeyThatItHadNamedAsRevoked`, `audit.TestAThiefCannotPushHisRevocationOutOfTheRowBeforeAFirstLoad`, `audit.TestACureForgetsWhichKeysAThiefNamedAsRevoked`

## How it showed

Ada's first load of a purse was at sea when the backup was made. She then revoked a stolen phone, and word of that reached Holm before the load. Her region
was restored, every correction was booked, and the phone spent her money.

## What caused it

Home told a purse only which keys could spend, and the purse worked out the revocations by comparing one word with the last. The later word opened
this purse, so there was nothing to compare it with.

## How it was fixed

Every load and visitor change also names the keys that the account has revoked, each by a short hash. The purse keeps those names, never takes on such a key, and lists them in
its confirmation. So any one word is enough, whatever is lost or late. A cure voids the names, and home then says them again.

Two ways of guessing from what a record left out were removed: the stops that forgotten loads brought, and the comparison of a key history with the next word.

## What it cost

A load and a visitor change grow by eight bytes for each revoked key, up to 47, and the purse keeps a row for each. The formats of confirmations, of stops and of the store changed, and an order holds 96 stops, not 128.
A member with a purse who has ever revoked more than 31 keys needs a recovery after any restore of her region. Before, only those revoked since the purse was opened counted.
