# After two regions' restores, a payment to a forgotten purse goes to the treasury

- Kind: wrong answer
- State: open
- Test: `audit.TestAForgottenPurseIsCreditedWhatARegionThatWasAlsoRestoredHadPaidIt`

## How it showed

Ben on Skerry paid 7 to Ada's new purse on Holm. Skerry was restored to before the payment, and corrected. Holm was then restored to before the
purse, and its treasury got the 7.

## What caused it

Only Holm's outcome said whose purse that number was, and Skerry had lost it. The purse had paid nobody abroad, which would have shown it too.

## What was tried

Nothing. Holm's confirmation could give the payee's home, for Skerry's correction to keep and to give back. That changes both formats.

## Known issue

If the regions of a payer and of a new travel purse are both restored to before a payment, the treasury may get it. The deep audit lists it as
unclaimed, and the treasurer must pay it to the purse's holder.
