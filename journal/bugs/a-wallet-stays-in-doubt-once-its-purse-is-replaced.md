# A wallet stays in doubt once its purse is replaced

- Kind: crash or hang
- State: open
- Test: `web.TestAPaymentCanBeCalledOffOnceItsPurseIsReplaced`

## How it showed

A model acting as a tester found it. A purse's payment never arrived, and the purse was replaced. Past the deadline the wallet still said that it might have gone through.

## What caused it

Only a receipt ends a doubt, and a retired purse rejects the cancellation.

## What was tried

Only on paper. A missing receipt proves nothing, since a retired purse can become current again. From level 3 the new purse shares the old one's ids, so a cancellation signed for it would do.

## Known issue

No money is lost. Once the deadline has passed, ask the payee whether it arrived.
