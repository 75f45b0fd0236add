# A restore brought back a key that was revoked before the member's first load of a purse

- Kind: lost data
- State: fixed
- Test: `audit.TestAKeyThatAForgottenFirstLoadLeftOutStaysRevoked`, `audit.TestAForgottenLoadStopsNoKeyThatWasGivenAfterTheRestore`, `audit.TestAForgottenLoadStopsNoStrangerWhoHasItsPayersNumber`, `audit.TestACorrectionTellsAPurseOfNoKeyThatTheSameOrderStops`

## How it showed

After the backup, Ada revoked a stolen phone, and then loaded her first purse on Holm. Her region was restored, every correction was booked, and the phone spent her money.

## What caused it

A stop names the keys that a purse has seen revoked, and this purse never had that key.

## How it was fixed

A load now [names the keys that were revoked](restore-revives-a-key-whose-revocation-overtook-a-load.md). The first fix stopped every key that a forgotten
load left out, and [that took too many](a-second-restore-revokes-a-key-that-the-first-forgot.md).

An independent review found that the correction of the load still told the purse the old keys, one record before the stop withdrew them. With the cargo cut there,
the phone emptied the purse. An order's stops now come before its corrections of exports.

## What it cost

Loads are longer.
