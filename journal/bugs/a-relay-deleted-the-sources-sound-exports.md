# A relay's load deleted the source's sound exports from a drive

- Kind: crash or hang
- State: fixed
- Test: `api.TestARelaysLoadLeavesTheSourcesExportsBesideDamagedControl`

## How it showed

A model acting as a tester showed it on real nodes. After a bit flipped in a relay's file of control, a payment that the source had loaded vanished from the ferry. With `--new`, three rounds did not deliver it.

## What caused it

[An earlier fix](a-damaged-cancel-that-no-statement-counts-is-passed.md) removed all of the pair's exports, even those that the relay did not hold. The source's logbook said that they had sailed.

## How it was fixed

[A relay's load removes nothing](a-second-relay-freed-a-cancelled-export.md).

## What it cost

The damaged file stays until its source or destination clears it away.
