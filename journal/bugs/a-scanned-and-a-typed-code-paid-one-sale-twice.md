# A scanned code and a typed one paid one sale twice

- Kind: lost data
- State: fixed
- Test: `web.TestASaleThatOneDeviceScansAndAnotherTypesIsPaidOnce`, `web.TestATillKnowsASaleByItsReferenceAndSaysWhenTwoBuyersPaidIt`

## How it showed

One of a member's devices scanned a till's code, and another typed its short code. Both paid 12.40.

## What caused it

A link's memo is part of its sale's id, and a short code cannot say what the sale is for.

## How it was fixed

The till's link has the bare reference as its memo, and gives the `item` apart. The wallet puts the two together in the payment, but not in the id. So every wallet, of either release, finds one id.
Since the item is no longer in the id, the till knows a sale by the reference that ends a memo.

## What it cost

A wallet of the first release pays with the reference alone as its memo. The till says Paid all the same, and that wallet is replaced when it is next opened. No link can give it both: it pays with the very memo that it puts in the id.
At first [a sale's id changed at the upgrade](a-sale-changed-its-id-at-an-upgrade.md).
