# `recover` kept an earlier run's backup

- Kind: lost data
- State: fixed
- Test: `recover_inputs.txtar`, `recover_without.txtar`

## How it showed

A model acting as a tester found it. Five machines were restored from the nightly backup, and then given the follower's later copy. Every run exited 0, and the region reopened without a payment that had been copied. A changed `--without` was passed over too, so the nodes never met.

## What caused it

A machine was called done if the folder had a note of its ledger. The backup was not opened, and only the length of `--without` was compared. The office never looked at its backup's end.

## How it was fixed

The note records where its backup ended. Each run works that out again, and compares it and the set of absent nodes. On a difference, a node that has not met the others is restored afresh, and one that has needs `--set-aside`. The office stops if its backup goes further than the machines', or is of another lineage.

A second tester gave the office a shorter backup of a later term, which it passed over. It now compares terms too.
Once the region has reopened, the office still passes over a backup that it cannot open.

## What it cost

Each run reads the backup's state and log once more. So the office needs the backup's key until the region reopens, and the backup cannot be a pipe.
