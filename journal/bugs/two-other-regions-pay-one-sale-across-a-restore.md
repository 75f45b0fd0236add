# Two other regions pay one sale across a restore

- Kind: wrong answer
- State: fixed
- Test: `audit.TestASaleThatTwoOtherRegionsPaidAcrossARestoreIsPaidOnce`, `audit.TestASaleThatAnotherRegionPaidAgainBeforeTheNewGenerationIsPaidOnce`

## How it showed

An independent review found it. Ada paid Cai's code on Holm from home. Holm was restored, forgot that, and was reopened. She paid the code again from her purse on a third island, and the
correction then credited the first payment. Cai had both. So he has if Holm goes back with no fence, and imports the second payment before the trustees begin a new generation.
The wallet pays a code only from home or from a purse on the payee's island, so it takes another client.

A tester showed that it needs no third island. Home alone can pay again, under another id for the same sale. So can a member of Holm, if it was her purse abroad whose payment Holm forgot.

## What caused it

A correction [moves the second payment back](a-correction-pays-a-sale-that-a-purse-has-paid.md) only to a purse in the same region that made the other.

## What was tried

The correction was made to open a purse for her on Holm, and move the sum there. That purse had no key and home did not know of it, so Ada could not spend it.

Then the correction exported a refund of its own credit, and waited for the other payment's source to confirm if that payment was of a closed generation (a5843fe5). It was undone the same day, since it caused three worse bugs:
it [stopped all five nodes](a-sales-correction-stopped-all-five-nodes.md), [left a trader with neither payment](a-corrections-refund-left-the-trader-unpaid.md),
and [gave a robbed purse its money twice](a-thiefs-sale-was-repaid-and-refunded.md). Where the buyer's region had forgotten her purse, the refund came back, and Cai had both after all.

The second of those is no slip. The refund rests on the other payment, which any later cure or restore can undo, and no correction can tell that none will come.
So the money stays with the trader, where it can be seen and given back. `corrections` marks each credit that pays a sale, and says what its payee should do.
`audit.TestATraderWhoHasBothPaymentsOfASaleCanRefundTheOther` shows that this ends with one payment.

## How it was fixed

[Recovery was redesigned](../recovery-by-cases.md). The trader keeps one payment, and an adjustment returns the other to the account that made it. If a later loss undoes the one that he kept, the next round claims the other back.

## What it cost

A recovery needs a backup, and one more round.
