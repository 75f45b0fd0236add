# In a split, a member who goes past the warning can pay one sale from home and from a purse

- Kind: wrong answer
- State: open
- Test: `web.TestASaleThatAPursePaysPastTheWarningIsPaidOnce`

## How it showed

One device paid a code from home. Another could not reach home, was warned of that, and paid the same code from the purse.

## What caused it

The two accounts are in two ledgers, and neither knows the other's ids.

## What was tried

[Each account uses up the other's id first](home-and-purse-pay-in-the-same-moment.md), which closes it whenever both answer. With no way past the warning it would be closed altogether, but then no purse could pay a till
in a split, which `web.TestAPursePaysOnlyAfterAWarningWhenHomeFallsSilent` demands.

No rule of the wallet's can do better. While home's payment is still on its way, the purse's island and its device see just what they would if home had not paid, and then the purse must pay.
What is left is for the payee's ledger, where both payments end, to send the second back. Exports would have to carry the sale's id. That has not been built.

## Known issue

While home and a travel purse's island cannot both be reached, a member with two devices can pay one code from each, by going past a warning. The till shows the sale as overpaid, and the trader refunds one payment.
