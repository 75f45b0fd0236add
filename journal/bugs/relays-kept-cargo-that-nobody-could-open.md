# Cargo in a chain of relays never arrived once its destination had replaced all five nodes

- Kind: crash or hang
- State: fixed
- Test: `cli.resealed.txtar`, `courier.TestAHoldForgetsAParcelOnceNoNodeIsLeftToOpenIt`

## How it showed

A payment waited at two relays while its destination renewed its machines. Later payments settled along the same chain, and that one never did.

## What caused it

Nobody could open the parcel. The last relay dropped it, the one before supplied the same bytes again, and the source was told that it was held.

## How it was fixed

Every relay drops a parcel once all the nodes that it was sealed to have been replaced, and the source seals it afresh.

## What it cost

Nothing.
