# An interrupted import could not be repeated once the node had started

- Kind: crash or hang
- State: fixed
- Test: `migrate.TestANetworkOfTheFirstReleaseGoesOnWhole`

## How it showed

An import was killed, and the node was started, as it would be after a power cut. Every later import said that the directory already held a ledger.

## What caused it

The node had made an empty log, and waited to be told a lineage.

## How it was fixed

The import sets aside a log that has no lineage.

## What it cost

Nothing.
