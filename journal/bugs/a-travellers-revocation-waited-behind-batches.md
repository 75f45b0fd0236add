# A traveller's revocation waited behind batches while the lost key spent

- Kind: load
- State: fixed
- Test: `ingress.TestAnOrderThatStopsATravellersThiefWaitsForNoBatch`

## How it showed

A model acting as a tester found it, before any release had it. Two nodes were down, and 150 firms sent batches of exports.
A member with three purses needed 9 s and 24 s to revoke a key, which meanwhile paid 83 and 220 times. With two purses it took 11 ms.

## What caused it

[The bound on travellers' changes](several-travellers-changes-held-up-every-payment.md) sent them through the window of batches, and each batch holds its place there while it waits in the bulk lane. Freezes and recoveries went the same way.

## How it was fixed

A request that is heavy only for its purses has a window of its own. It is checked in a payment's turn at a core, and never takes the bulk lane.
Leaving revocations unweighed was simpler, but would have lifted the bound from them, and left a new key or a lower limit waiting.

## What it cost

A payment may find both windows' work ahead of it. A revocation still takes turns with other travellers' changes, and one that is sent inside a large batch goes with that batch.
