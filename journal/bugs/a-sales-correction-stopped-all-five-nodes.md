# The correction of a sale stopped all five nodes, at every start

- Kind: crash or hang
- State: fixed
- Test: `audit.TestTwoPaymentsOfOneSaleToAForgottenAccountAreCorrected`

## How it showed

A tester of a5843fe5 found it, on real nodes, before any release. Cai's account was younger than Holm's backup. Ada paid his code from home, he refunded it while her region was out of reach, and she paid it again from
a purse on a third island. After a restore, the proved draft had two credits for one sale. Every node stopped on it, and again at each start, since it was in the log.

## What caused it

The second credit was to be refunded from the payee's account, which the region had forgotten.

## How it was fixed

The refund by a correction was removed, and [the bug that it had fixed](two-other-regions-pay-one-sale-across-a-restore.md) is open again. The treasury holds both payments for that number, and the deep audit lists them.

## What it cost

That bug. A refund has no sale and a correction no flag for another payment, as before a5843fe5, so what that commit alone could write is no longer parsed.
