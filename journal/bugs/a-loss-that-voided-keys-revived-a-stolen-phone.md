# A stolen phone came back, if the loss of history also made its region's keys void

- Kind: lost data
- State: fixed
- Test: `audit.TestALossThatVoidsKeysRevivesNoKeyAtAPurseThatHomeRemembers`, `audit.TestARevocationThatOnlyVoidKeysToldOfIsOfferedToTheTrustees`, `audit.TestAProvedStopTakesTheDoubtedKeysToo`, `cli.TestAStopThatRestsOnVoidKeysIsDraftedOnlyWhenThatIsAskedFor`

## How it showed

Skerry rotated its keys. Later Ada revoked a stolen phone, Holm was told, and Skerry was rolled back. `corrections` found nothing to stop, even with `--unproved`,
and the phone emptied her account and her purse. So it was after a restore with a cure, and after a rotation and a restore if the backup lacked the purse.

## What caused it

A restart makes retired keys void. Holm then forgot what they had named as revoked, and waited for Skerry's new keys to say it again, but Skerry had forgotten too.
Nor did a load or a visitor change under void keys prove a purse. Payments in that plight were offered to the trustees as unproved. Stops were dropped in silence.

## How it was fixed

If home lost history before new keys had spoken of a purse, the confirmation gives what the void ones revoked or froze, as doubted. Stops that rest on void keys are listed,
counted among the unproved, and drafted with `--unproved`. Until then the command exits 1.

## What it cost

Two more fields for each purse in a confirmation, and two bytes in an account's row. The trustees must judge, since a thief with the region's keys may have named a true key.
An account is stopped only once, so one that needs a proved stop gets the doubted part with it, unasked.
