# An export could pass its cancel when a relay changed leader

- Kind: wrong answer
- State: fixed
- Test: `courier.TestARelayHandsItsNewLeaderACancelBeforeItsExport`

## How it showed

A relay's node that no longer led held an export and its cancel, and handed the new leader the export first. A leader forwards what it has at once, so the
payee could be paid though the cancel had travelled with the payment. No money was lost or doubled. A drive that is unloaded at a follower had [a fault of its own](a-drive-unloaded-at-a-relay-parted-an-export-from-its-cancel.md).

## What caused it

A node handed on its streams in the order of their names, in which exports come before control.

## How it was fixed

All control is handed on first.

## What it cost

Nothing.
