# A refund forged to another account hid a theft

- Kind: lost data
- State: fixed
- Test: `audit.TestAMemberWhoWorksWithAThiefGainsNothing`

## How it showed

A tester of [an earlier fix](a-traders-refund-of-a-stolen-payment-was-repaid-too.md) found it, and that fix had caused it. A thief's key paid his friend 15 from Ada's purse of 40. He then forged that payment's refund, payable to an accomplice.
The corrections took back the forgery, repaid nothing, and did not say NOT FINAL. The audit balanced, and the purse held 25 until a further round, which nothing prompted.

## What caused it

The refunds of an export were summed whoever received them, and the sum was taken to have come back to the purse.

## How it was fixed

They are summed for each account, and only those to the export's payer count against a theft. That came with [the refusal of a refund whose payment has gone back](a-refund-of-a-payment-that-had-gone-back-made-money.md).

## What it cost

Nothing beyond what that fix cost.
