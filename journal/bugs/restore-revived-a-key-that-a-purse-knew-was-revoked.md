# A restore brought back a key, though a purse's region knew that it was revoked

- Kind: lost data
- State: fixed
- Test: `audit.TestAKeyThatAPursesRegionKnowsWasStoppedCannotSpendAtARestoredHome`, `audit.TestACapturedPeerCanOnlySendItsOwnVisitorsToARegistrar`, `audit.TestAnAccountThatWasStoppedAndThawedIsNotFrozenAgainOnTheSameWord`, `audit.TestRevocationsAreFoundOnEveryPageOfALongConfirmation`

## How it showed

Ada revoked a stolen phone, and Holm, where she has a purse, was told. Her own region was restored from an older backup. Once the fence was
lifted, the phone spent her money at home. So it was with a freeze and a recovery.

## What caused it

Nothing carried Holm's record home.

## How it was fixed

Holm's confirmation lists the keys that are revoked at its purses, and the freezes. `islandline corrections` compares that with home's, and
drafts a stop for each difference. A stop only revokes and freezes. It never takes the last key, and freezes the account instead. So a captured
region can at worst send the members who have purses there to a registrar, and the trustees see the list first.

## What it cost

The formats of confirmations and of the reconcile order, and a new table. A confirmation has one more page for each 4,096 purses. A member who
was recovered since the backup, or whose thaw was still on its way, must see a registrar again.
