# A device that had not read its rights said "Not confirmed yet" for ever

- Kind: wrong answer
- State: fixed
- Test: `web.TestADeviceThatHasNotReadItsRightsGivesNoOrderUntilItHas`

## How it showed

It was left over from [an earlier fix](look-only-device-left-an-order-in-doubt.md). A device that may only look, and had no summary of its account, pressed Pay.
The answer was lost. It could not call the order off, and said from then on that the payment might have gone through.

## What caused it

A form took a key for one that may pay unless the saved summary said otherwise. A summary that an earlier key had read did not say so either.

## How it was fixed

If neither the account's summary nor its home's lists the device's key, a form reads the account before it gives an order. If that fails, it says that nothing has been sent.

## What it cost

One read, on such a device only. Until its region has answered that, it saves no order, not even the removal of a key.
