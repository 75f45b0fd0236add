# An order stayed "not confirmed" for ever once the device had a new key

- Kind: crash or hang
- State: fixed
- Test: `web.TestTheOrdersOfARevokedKeyAreSettledByTheDevicesNextKey`

## How it showed

A payment's answer was lost, and the device was removed and added again. The wallet never learned how the payment had ended.

## What caused it

It only ever sent the cancellation, which the revoked key had signed and which the region turned away.

## How it was fixed

When a key is not entitled, the wallet calls the order off with an expired order of its present key, and looks the receipt up.

## What it cost

Nothing.
