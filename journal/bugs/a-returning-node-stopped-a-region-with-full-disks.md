# A returning node stopped a region that had two full disks

- Kind: crash or hang
- State: fixed
- Test: `consensus.TestANodeThatWaitsForASnapshotDoesNotRelieveTwoExhaustedOnes`

## How it showed

With all five nodes up, no key could be revoked.

## What caused it

Two exhausted nodes stopped taking entries as soon as a third with room was in touch, though that one was waiting for a copy of the ledger and could acknowledge nothing.

## How it was fixed

Each node tells the others when it takes no entries, and its room then counts for nothing.

## What it cost

One more flag in each message.
