# Two other regions pay one sale across a restore

- Kind: wrong answer
- State: open
- Test: `audit.TestASaleThatTwoOtherRegionsPaidAcrossARestoreIsPaidOnce`

## How it showed

Ada paid Cai's code on Holm from home. Holm was restored, forgot that, and was reopened. She paid the code again from her purse on a third island, and the
correction then credited the first payment. Cai had both. The wallet pays a code only from home or from a purse on the payee's island, so it takes another client.

## What caused it

A correction [moves the second payment back](a-correction-pays-a-sale-that-a-purse-has-paid.md) only to a purse in the same region that made the other.

## What was tried

The correction was made to open a purse for her on Holm, and move the sum there. Cai then had one payment, but that purse had no key and home did not know of it,
so Ada could not spend it. That is worse, since Cai can at least refund. Not yet tried: the correction could itself export a refund of the payment that was imported.

## Known issue

If a restored region is reopened before its corrections are made, a program other than the wallet can pay one till's code from home and again from a purse on a third island.
The trader then has both, one as a correction, and should refund the other.
