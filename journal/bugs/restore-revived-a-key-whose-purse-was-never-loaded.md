# A restore brought back a key, though a purse that was never loaded knew that it was revoked

- Kind: lost data
- State: fixed
- Test: `audit.TestARevocationIsRememberedThoughItsHomeHasForgottenAPurseThatWasNeverLoaded`, `audit.TestTheProofOfOnePurseStopsNoOtherAccount`, `audit.TestAKeyThatALoadNamedStaysRevokedThoughACapHeldTheLoad`

## How it showed

In random stories of keys and restores. After the backup, Ada loaded her first purse and revoked a stolen phone. Word of the revocation reached Holm, and the load never did.
Her region was restored, every correction was booked, and the phone spent her money. So it was with an allowance that had granted nothing, and with a load that named the key, and was refused or held under a cap.

## What caused it

A peer's word counts only for a member who has a purse there. The restored books knew of none, and only a credited load could prove one.

## How it was fixed

For a purse that was never loaded, the confirmation attaches home's last visitor change, which proves it as well. Home's confirmation lists the accounts
that it has stopped, so that each stop is drafted once. The slices that come with a confirmation already hold the loads that were not credited, and the keys that those name are stopped too.

## What it cost

A flag in an account's row, and one for each purse in a confirmation. A stop of a number that names no account is recorded too. The corrections read a peer's inward pages once more.
