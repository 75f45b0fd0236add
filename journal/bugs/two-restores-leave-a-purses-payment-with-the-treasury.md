# After two regions' restores, a payment to a forgotten purse went to the treasury

- Kind: wrong answer
- State: fixed
- Test: `audit.TestAForgottenPurseIsCreditedWhatARegionThatWasAlsoRestoredHadPaidIt`

## How it showed

Ben on Skerry paid 7 to Ada's new purse on Holm. Skerry was restored to before the payment, and corrected. Holm was then restored to before the
purse, and its treasury got the 7.

## What caused it

Only Holm's outcome said whose purse that number was, and Skerry had lost it.

## How it was fixed

Holm's confirmation says whose purse each payee is. Skerry keeps that with its correction, and gives it back in its own confirmation. It is
Skerry's word alone, as the export then is, so the trustees must still choose `--unproved`. Where Holm's own outcome survives, that counts instead.

## What it cost

The formats of confirmations and of the store. A page of credits reads each payee's account.
