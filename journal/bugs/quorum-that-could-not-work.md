# A charter could have a quorum that signs no order, or one that forks

- Kind: crash or hang
- State: fixed
- Test: `charter.TestAQuorumIsAMajorityThatCanSignAnOrder`

## How it showed

With 21 of 40 trustees, no node took an issue, a cap or a reconciliation. With 2 of 4, two honest pairs each signed an amendment 1.

## What caused it

The charter asked only that the quorum was between one and all. An order bears at most 16 signatures.

## How it was fixed

A charter or an amendment is refused, from its drafting on, unless its quorum is a majority and at most 16.

## What it cost

There can be at most 31 trustees.
