# A correction pays a sale that a purse has paid since the restore

- Kind: wrong answer
- State: open
- Test: `audit.TestASaleThatAPursePaidBeforeTheCorrectionIsNotPaidAgainByIt`

## How it showed

In an independent review. The trader's region was restored and forgot home's payment, and its fence was lifted before the corrections. The buyer's purse paid the same code, and a correction then credited the trader with home's payment too.

## What caused it

Home has been told for good that its payment arrived, so that cannot be sent back. The purse is frozen after a restore, but only until its home has vouched for its keys.

## What was tried

[A correction now names its sale](a-purse-paid-a-sale-that-a-correction-had-paid.md), which stops a purse that pays later. It does not help here, and the test still fails.
Left to try: such a correction credits the purse in place of the trader. The plan that the trustees sign would have to say so, and later confirmations too.

## Known issue

If a restored region is reopened before its corrections are made, a visitor who goes past the wallet's warning can pay a code from a purse that home had paid before the restore. The trader then has both, one as a correction, and should refund the purse's.
