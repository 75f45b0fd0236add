# One forged export made a region refuse every import

- Kind: security
- State: fixed
- Test: `ledger.TestACapturedRegionCannotStopImportsFromOthersNorItsOwnAfterTheCure`, `ledger.TestTheLargestForgeriesCanBeBookedThoughTheyWerePassedOn`

## How it showed

With no cap, a thief forged one export of all that a region had room for. Every other region's payments to it were then refused. If he
passed the money on and forged again, the trustees' corrections were refused too.

## What caused it

All peers drew on one bound, that of the region's holdings, and the loss that the trustees may book has the same bound.

## How it was fixed

Each peer has its own share of the bound, cap or no cap, and a fresh one after a cure.

## What it cost

A region can take in only that share, net, from one peer. It is far more than all true money.
