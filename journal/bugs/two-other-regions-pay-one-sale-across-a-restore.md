# Two other regions paid one sale across a restore

- Kind: wrong answer
- State: fixed
- Test: `audit.TestASaleThatTwoOtherRegionsPaidAcrossARestoreIsPaidOnce`, `audit.TestACorrectionsRefundOfASaleArrivesOnceWhateverBefallsIt`

## How it showed

An independent review found it. Ada paid Cai's code on Holm from home. Holm was restored, forgot that, and was reopened. She paid the code again from her purse on a third island, and the
correction then credited the first payment. Cai had both. The wallet pays a code only from home or from a purse on the payee's island, so it takes another client.

## What caused it

A correction [moved the second payment back](a-correction-pays-a-sale-that-a-purse-has-paid.md) only to a purse in the same region that made the other.

## How it was fixed

The correction credits the trader, and in the same entry exports a refund of that credit, less what he had refunded of it. If the refund is stranded, or he cancels it, it leaves again.
It has the payment's mark for its sale, so its destination takes it once, even if a second restore has it sent twice.

A first try opened a purse for her on Holm, which had no key. [A rollback with no fence](a-sale-is-paid-again-from-abroad-before-a-rollback-is-mended.md) needed more.

## What it cost

A refund may now have a sale, which older nodes would not parse. A correction may write an `exported` line, even for a frozen trader.
If the destination refuses the refund on its merits, as when it has forgotten the account, the trader has it back like any other refund.
What he had refunded of the forgotten payment counts towards its return, and so is not also taken off the one that he keeps.
