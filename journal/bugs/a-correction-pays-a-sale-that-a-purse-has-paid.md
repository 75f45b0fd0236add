# A correction paid a sale that a purse had paid since the restore

- Kind: wrong answer
- State: fixed
- Test: `audit.TestASaleThatAPursePaidBeforeTheCorrectionIsNotPaidAgainByIt`, `audit.TestWhatATraderRefundedOfASaleThatWasPaidTwiceGoesBackOnce`, `audit.TestASaleThatWentBackToAPurseIsPaidOnceAfterASecondRestore`

## How it showed

In an independent review. The trader's region was restored and forgot home's payment, and its fence was lifted before the corrections. The buyer's purse paid the same code, and a correction then credited the trader with home's payment too.

## What caused it

Home has been told for good that its payment arrived, so that cannot be sent back. The purse is frozen after a restore, but only until its home has vouched for its keys.

## How it was fixed

The correction credits the trader as before, so confirmations stay true. If the buyer's purse has paid that sale, and has not had it all back, the same entry then moves the sum from the trader to the purse.
The plan that the trustees sign says so. If the trader had refunded all of home's payment before the restore, the purse's is the only one, and he keeps it.

Freezing the purse until the corrections are in was not built: a region cannot tell when they are, and visitors would have gone weeks without paying.

## What it cost

Two more lines in such a correction. The member has the money back in her purse, and not at home.
