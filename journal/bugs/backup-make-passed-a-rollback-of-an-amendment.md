# `backup make` passed a rollback that forgot only an amendment

- Kind: lost data
- State: fixed
- Test: `backup_rolled_back.txtar`

## How it showed

A model acting as a tester found it on real nodes. A rollback forgot a treasurer's dismissal, and two nightly backups then pruned the state that had it.

## What caused it

Backups were compared by their volumes and the length of their logs, and an amendment is in no volume.

## How it was fixed

They are also compared by the chain of terms and the runs of nodes, as a snapshot from a peer is.

## What it cost

Any rollback past the last backup now needs a new directory, even if it forgot nothing that matters. One that keeps its term and forgets no order still passes.
