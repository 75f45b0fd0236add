# A wallet stays in doubt once its purse is replaced

- Kind: crash or hang
- State: fixed
- Test: `web.TestAPaymentCanBeCalledOffOnceItsPurseIsReplaced`

## How it showed

A model acting as a tester found it. A purse's payment never arrived, and the purse was replaced. Past the deadline the wallet still said that it might have gone through.

## What caused it

Only a receipt ends a doubt, and a retired purse rejects the cancellation.

## How it was fixed

From level 3 the new purse shares the old one's ids, so the wallet signs the cancellation for that. A missing receipt would prove nothing, since a retired purse can become current again.

## What it cost

In a region below level 3 the doubt lasts until it activates.
