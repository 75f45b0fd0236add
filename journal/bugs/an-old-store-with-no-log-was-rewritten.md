# An old store with no log was refused, but rewritten

- Kind: wrong answer
- State: fixed
- Test: `node.TestAnOlderStoreWithoutALogIsRefusedAndLeftUntouched`

## How it showed

A tester of the operator's tools found it. A node that an older version had restored, and never started, was refused as the runbook says, but Pebble's manifest, options and log were replaced.

## What caused it

The format is in the store's head, which was read only once Pebble had been opened for writing.

## How it was fixed

The store is first opened only to read its head. Nothing is written or deleted unless that is in this version's format.

## What it cost

Each start opens Pebble twice. That was not measured.
