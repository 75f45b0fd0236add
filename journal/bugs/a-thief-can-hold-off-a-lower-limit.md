# A thief who keeps changing a limit can hold off a lower one

- Kind: security
- State: limit
- Test: `ledger.TestAMemberLowersHerLimitThoughAThiefKeepsChangingIt`

## How it showed

A model that judged [late orders](../late-orders.md) foresaw it. A thief sets the limit between the member's read and her order, which is refused as `superseded`. So is a registrar's. The end of an allowance can be held off alike.

## What caused it

Such an order names the version that its signer saw.

## What was tried

He gains no raise, since each of his orders starts its day's wait again. He cannot hold off a revocation, a freeze or a recall.
To let every lower limit through was weighed, and not built: an old one would again undo a newer raise.

## Why no fix is possible

The ledger cannot tell a thief's key from the member's other device. An order that yields to her newer one yields to his.

## Known issue

He can hold off the end of an allowance too, but gains no raise. Revoke his key, or have the account frozen.
