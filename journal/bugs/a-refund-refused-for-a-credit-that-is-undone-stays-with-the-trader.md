# A refund that is refused for a credit that is later undone stays with the trader

- Kind: wrong answer
- State: fixed
- Test: `audit.TestARefundThatWasRefusedForAForgeryArrivesAfterTheCure`, `audit.TestARefundThatWasRefusedForACreditThatIsThenForgottenArrives`

## How it showed

A tester found it on real nodes. Ada paid a sale of 15 from home, Cai refunded it, and her purse paid it again. The refund was cancelled. A thief's copy of Holm sent it again, and Skerry credited that.
Holm was cured, and sent the true one before Skerry was corrected. It was refused as `already_refunded`. Skerry's correction then took the forged one from Ada. Cai had both payments, and nobody was told.

It needs no thief if Holm is restored and forgets the first sending, and Skerry is then restored and forgets its credit before Holm is corrected.

## What caused it

The refusal of a refund is final, but the credit that it rests on is not. Holm cannot tell a refusal for a true credit from one for a credit that a correction or a restore will undo.

## What was tried

A refund that had left again was made to leave once more whenever it was refused as `already_refunded`, until a correction charged for its name. It then went back and forth for as long as no correction came,
with a new export and two lines each time. The regions never fell quiet in 1,000 rounds, in both tests here and in both tests of [a refund that two histories send](a-refund-in-parts-falls-short-across-a-restore.md). It was not kept.

A fixed number of tries would run out in seconds on a live link, and corrections take days. To have a correction send the refund would move money by nobody's order, which [caused worse bugs](two-other-regions-pay-one-sale-across-a-restore.md). Neither was built.

`audit.TestATraderCanRefundByHandWhatWasRefusedForACreditThatDidNotStand` shows that a refund by hand ends both stories with one payment.

## How it was fixed

[Recovery was redesigned](../recovery-by-cases.md). A refund that came back opens its sale's case, whatever the reason was, and an adjustment returns the second payment.

## What it cost

Nothing beyond that design.
