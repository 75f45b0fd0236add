# A forgotten refund was charged though neither region listed its payment

- Kind: lost data
- State: fixed
- Test: `audit.TestARefundIsUndoneIfBothRegionsForgotItsPayment`, `audit.TestARefundOfAForgeryIsNotChargedThoughTheCureComesAfterTheCorrections`, `audit.TestAnUndoneRefundDoesNoHarmIfALaterRestoreBringsItsPaymentBack`, `audit.TestNoMoreThanAPaymentIsRefundedThoughARestoreBringsBackARefundThatBothForgot`

## How it showed

A tester of the corrections found it on real nodes. Cai was paid 15 from Skerry and gave it back, and Holm forgot both. She was charged for the refund, as proved, and never credited the payment, in two cases:

1. The payment was forged, and Holm was corrected before the theft was cured.
2. The payment was true, and Skerry had forgotten it too.

A developer then found a third. Both regions forgot a refund, and she made it again. Holm was then restored from a backup that had the first, and she paid for both.

## What caused it

A forgotten refund was charged unless its payment was seen to go back, or [a cure had been ordered](a-forgotten-refund-of-a-forgery-can-cost-its-payee.md). Nothing asked whether there was a payment left to refund.

## How it was fixed

It is charged only if it fits in its payment, less the refunds that her region remembers. A payment that neither region lists has no room. Otherwise the payer's region takes the refund back, whole:
its member was never debited for that payment, or has been refunded already. That is left to the trustees, as unproved, and `corrections` says why. Once a cure accounts for the payment, the refund is booked as held twice, as before.

At first a refund that had been taken back was disputed for ever, if a later restore remembered it. It is now given again, as unproved, if the payer's region had signed for it.

## What it cost

The payer's region has a correction to make though it may have lost nothing, and it needs `--unproved`. Until then the audit shows the difference. Both regions' pages are read once more if a refund was forgotten.
No format changed.
