# The deep audit needs every volume

- Kind: crash or hang
- State: fixed
- Test: `audit.TestADeepAuditNeedsNoVolumeFromBeforeItsLastSeal`, `audit.TestEveryDoctoredRowThatAWholeAuditFindsStopsOneThatCarriesOn`, `losses.TestADeepAuditThatCarriesOnThroughAnyLossReportsTheSame`

## How it showed

A deep audit passed the first volume and saved its checkpoint. The next was given only what came after that seal, and refused to run.

## What caused it

The checkpoint spares only the checks of members' signatures. It holds none of the audit's state, so every other rule is applied from the first line.

## How it was fixed

The checkpoint now holds [the audit's own state](../archive.md#the-deep-audit), and the few facts of each old payment that a later line may ask about. `audit --deep` does not fetch the volumes that it has passed.

## What it cost

The checkpoint grows with history, and is not encrypted. Without a usable one, as after an upgrade or a restore to an earlier point, the audit still needs every volume.
