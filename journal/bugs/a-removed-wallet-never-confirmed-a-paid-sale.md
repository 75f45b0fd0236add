# A removed wallet never settled the receipt of a sale

- Kind: crash or hang
- State: fixed
- Test: `web.TestARemovedDevicesReceiptOfASaleHasAFinalWord`, `web.TestARemovedDeviceDoesNotCallARefundedSalePaid`

## How it showed

A tester, which was a model, revoked a phone's key and opened its receipt again. It said "Not confirmed just now" for ever.

## What caused it

A removed key's reads are `forbidden`, which is `not_now`. The page expected `refused`, and so did its test's mock. An earlier read threw the same error first.

## How it was fixed

The page goes by the code, at both reads, and says that it cannot see whether the sale was refunded. The mock gives a node's true answer.

## What it cost

Nothing.
