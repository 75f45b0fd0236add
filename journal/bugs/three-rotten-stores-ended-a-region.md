# A rotten block in three stores stopped a region at a plain restart

- Kind: crash or hang
- State: fixed
- Test: `node.TestThreeStoresThatAreCorruptAtARestartAreMendedFromTheOthers`, `consensus.TestOneSoundMachineMendsAllTheOthers`, `consensus.TestANodeThatHasLostEntriesElectsNobodyWhoLacksThem`, `consensus.TestALogWhoseMachineIsLostKeepsItsEntriesUntilOthersCome`, `cli.rot.txtar`

## How it showed

Three nodes set their stores aside, and with two sound stores and five sound logs the region waited for an operator.

## What caused it

The log went aside with the store, and so the node lost its vote.

## How it was fixed

The log stays, and the node [votes by it](three-rotten-logs-ended-a-region.md) while it fetches a store.

## What it cost

`backup restore --with-log` no longer takes a directory, since the log never leaves `data/`.
