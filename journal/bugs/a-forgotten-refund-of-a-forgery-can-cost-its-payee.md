# A forgotten refund of a forged payment can be charged to its payee's own money

- Kind: wrong answer
- State: fixed
- Test: `audit.TestARefundIsNotChargedIfTheForgeryThatItGaveBackIsForgottenToo`, `audit.TestAForgottenRefundOfAForgeryIsNotCountedAgainstItsPayersTruePayment`, `audit.TestAForgottenRefundOfARobbedRegionsTruePaymentIsCharged`, `audit.TestAForgottenRefundCountsAgainstAForgeryThatIsTakenBackOnlyLater`, `ledger.TestARefundNamesTheMarkOfThePaymentThatItGivesBack`

## How it showed

An independent review found it. A thief with Skerry's keys paid Cai 15, and she gave back 5. Holm then forgot the refund, and the corrections charged her for it. She ended 5 short in two cases:

1. Holm had forgotten the forgery too, so she never had the money that she gave back.
2. An earlier rollback had forgotten a true payment to her, with the forgery's index and in the same payer's name. The refund was counted against that one.

## What caused it

A refund named its payment by index alone. A correction spared it only if the books held that payment, and had taken it back as forged.

## How it was fixed

A refund names its payment's mark as well as its index, in the export, the confirmation and the correction. What is refunded or taken back of a payment is summed under both.
That replaces the guess, by payer, at which history a refund belonged to.

The books cannot tell a forgotten forgery from a true payment that has yet to be credited, but the two confirmations can. If the payer's region was robbed and neither lists the payment,
the correction says so, and the refund is booked as held twice.

Two simpler fixes failed. To spare every refund whose payment the books lack fails `audit.TestAForgottenRefundIsChargedThoughItsPaymentIsCreditedOnlyLater`.
To count it against the imported payment fails `audit.TestAForgottenRefundIsChargedThoughAForgeryHadItsPaymentsIndex`. Both tests are as they were.

## What it cost

Formats: a refund's export is eight bytes longer. Slices and seals, confirmations, the store, the log and the nodes' transport each have a new version, and older ones are refused.

Speed and availability, neither of them measured: the refund of a payment from another region takes two entries of the log, as one from a closed volume did. The second goes in the bulk lane,
so in a flood it is slower than a payment, and may be told "busy" or "unknown" and have to be sent again. A batch's refunds take their second entries one at a time.
The import of a sale works out one root, and so does a few dozen more hashes at most. Corrections read a robbed peer's pages once more, if a refund to it was forgotten.
