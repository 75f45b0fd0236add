# A refund in parts falls short across a restore

- Kind: wrong answer
- State: open
- Test: `audit.TestARefundInPartsThatTwoHistoriesSendAgainArrivesWhole`

## How it showed

A developer found it, in checking [a fix](a-refund-that-left-again-was-paid-twice-after-a-restore.md). Cai refunded a sale of 15 as 7 and 8, Ada's purse paid it again, and he cancelled both refunds.
They left again, and only the 7 had arrived when his region was lost. Restored, and reopened before it was corrected, it sent both once more. Ada got the 7 again, and the 8 was refused. Cai ended with 16.

## What caused it

The buyer's region bounds the sum of a payment's refunds, and cannot tell that two of them are the same part.

## What was tried

[Sending a returned refund again](a-refund-that-came-back-left-a-sale-paid-twice.md), and then bounding the sum, left only this. Without the first, Cai would end with 30, and would need no restore for it.

Two rules that move no money were weighed, and not built. To refuse the cancel misses one that was made before the second payment, and a refund that is stranded.
To count the sale as paid while its refund is at sea turns the second payment away for as long as a split lasts, [which leaves the trader with neither](a-refunded-sale-turned-its-other-payment-away.md).
A name for each part, which its destination takes once, would mend it. That needs a new field in exports and in corrections, and has not been tried.

## Known issue

A trader refunds a sale in several parts, the buyer pays it again, and those refunds are cancelled or stranded. If the trader's region is then restored while only some have arrived, and is reopened before its corrections are made,
the buyer may get back less than her first payment. No money is made or lost. The trader's history shows a refund that came back as `already_refunded`, and he can refund the rest.
