# A device that may only look said "Not confirmed yet" for ever

- Kind: wrong answer
- State: fixed
- Test: `web.TestADeviceThatMayOnlyLookGivesNoOrder`

## How it showed

A tester of the pages found it in Chromium. Such a device pressed Pay while the nodes were paused for three seconds. From then on it said that the payment
might have gone through, and that it was calling it off. Its key could never have paid.

## What caused it

Only a receipt settles an order whose answer was lost. The cancellation is signed by the same key, so it was turned away too, and no receipt was ever made.

## How it was fixed

No form gives an order if the account, as the device last read it, says that its key may only look. It says that nothing has been sent.

## What it cost

No key that could pay is stopped by being removed and added again, since the ledger refuses a key that it once revoked. An order that was in doubt before this
fix stays so. A device that has never read its account [has a fix of its own](a-device-that-had-not-read-its-rights-left-an-order-in-doubt.md).
