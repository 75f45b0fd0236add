# A refund in parts fell short across a restore

- Kind: wrong answer
- State: fixed
- Test: `audit.TestARefundInPartsThatTwoHistoriesSendAgainArrivesWhole`, `audit.TestAPartOfARefundThatACorrectionCreditedIsNotCreditedAgain`

## How it showed

A developer found it, in checking [a fix](a-refund-that-left-again-was-paid-twice-after-a-restore.md). Cai refunded a sale of 15 as 7 and 8, Ada's purse paid it again, and he cancelled both refunds.
They left again, and only the 7 had arrived when his region was lost. Restored, and reopened before it was corrected, it sent both once more. Ada got the 7 again, and the 8 was refused. Cai ended with 16.
If only the 8 had arrived, and the correction came first, the 7 never left again.

## What caused it

Both regions knew only the sum of a payment's refunds, and could not tell that two of them were the same part.

## How it was fixed

A refund that leaves again is named by the mark that it first had. The name goes in the field that names a sale, so confirmations and corrections carry it, and the buyer's region takes it once as it does a sale.
The trader's region notes the names that corrections have charged, and sends again just the other parts.

Of 300 random stories with up to three restores of either region, 71 ended wrong before, and none after.

## What it cost

Such a refund is some ten bytes longer, and has a row at its destination for ever. Older programs cannot read it, so it is part of version 5 of slices, and of format 12 of the store.
