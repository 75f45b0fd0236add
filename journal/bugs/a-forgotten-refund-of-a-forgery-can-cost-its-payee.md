# A forgotten refund of a forged payment can be charged to its payee's own money

- Kind: wrong answer
- State: open
- Test: `audit.TestARefundIsNotChargedIfTheForgeryThatItGaveBackIsForgottenToo`, `audit.TestAForgottenRefundOfAForgeryIsNotCountedAgainstItsPayersTruePayment`

## How it showed

In an independent review. A thief with Skerry's keys paid Cai 15, and she gave back 5. Holm then forgot the refund, and the corrections charged her for it. She ended 5 short in two cases:

1. Holm had forgotten the forgery too, so she never had the money that she gave back.
2. An earlier rollback had forgotten a true payment to her, with the forgery's index and in the same payer's name. The refund was counted against that one.

## What caused it

A refund names its payment by index alone. A correction spares it only if the books hold that payment, and have taken it back as forged.

## What was tried

For the first, the ledger was made to spare a refund whose payment it had neither imported nor credited. That gives Cai her due, and fails
`audit.TestAForgottenRefundIsChargedThoughItsPaymentIsCreditedOnlyLater`: if the trustees book a true payment after its refund, the payee keeps the refund and the cooperative bears it.

For the second, the refund was counted against the imported payment. That gives Cai her due, and fails `audit.TestAForgottenRefundIsChargedThoughAForgeryHadItsPaymentsIndex`, which takes one rollback and not two.

Still to try: keep what was spared, and take it from a later credit; and have a refund name its payment's mark.

## Known issue

If a member gives back a payment that a thief forged, and her region then loses its recent history, the corrections can charge her for that refund out of her own money. The treasurer must repay her by hand.
