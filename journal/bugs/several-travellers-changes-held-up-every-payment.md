# Several travellers' changes could hold up every payment

- Kind: load
- State: fixed
- Test: `ingress.TestManyTravellersTogetherPutFewChangesAheadOfAPayment`

## How it showed

The fix for [one traveller](a-travellers-changes-held-up-every-payment.md) admitted it. It has not been shown on real nodes.

## What caused it

A change that each of a member's purses must be told of was weighed as one export, and bounded only for each account.

## How it was fixed

New keys, revocations, limits, recoveries and freezes are weighed by the account's purses. From three purses on, they take turns at [a window of their own](a-travellers-revocation-waited-behind-batches.md).
It holds four changes of the widest travellers at each node, however many send them.

## What it cost

Each such order costs its node a read of the account's purses. A traveller's may wait its turn among other travellers'. A large batch of a wide traveller's goes at the pace of imports.
