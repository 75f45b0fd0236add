# A restore brought back a key that was revoked before the member's first load of a purse

- Kind: lost data
- State: fixed
- Test: `audit.TestAKeyThatAForgottenFirstLoadLeftOutStaysRevoked`, `audit.TestAForgottenLoadStopsNoKeyThatWasGivenAfterTheRestore`, `audit.TestAForgottenLoadStopsNoStrangerWhoHasItsPayersNumber`, `audit.TestACorrectionTellsAPurseOfNoKeyThatTheSameOrderStops`, `audit.TestAMemberWhoseNewKeyIsStoppedAfterARollbackLosesNoMoney`

## How it showed

After the backup, Ada revoked a stolen phone, and then loaded her first purse on Holm. Her region was restored, every correction was booked, and the phone spent her money.

## What caused it

A stop names the keys that a purse has seen revoked, and this purse never had that key. Yet a record survives: the load, signed by her own region, lists the keys that could spend, and leaves it out.

## How it was fixed

Each forgotten load that the region's own signature proves now brings a stop, which names the keys to spare. It revokes any other that the account had before the
loss. The books keep the generation of the order that gave each key, so one given since is spared too. A load that the backup remembers proves nothing, and
[that case is open](restore-revives-a-key-whose-revocation-overtook-a-load.md).

An independent review found that the correction of the load still told the purse the old keys, one record before the stop withdrew them. With the cargo cut there,
the phone emptied the purse. An order's stops now come before its corrections of exports.

## What it cost

A stop has two more fields, and a key's record one. The trustees sign a stop for every member with a forgotten load, though most change nothing. After a rollback
with no fence, a key that such a member added before the trustees' restart is revoked too; if it was the only one, the account is frozen until registrars recover it.
