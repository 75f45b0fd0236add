# A refund of a stolen payment whose refusal was forged was kept twice

- Kind: lost data
- State: fixed
- Test: `audit.TestAMemberWhoWorksWithAThiefGainsNothing`

## How it showed

A tester of [an earlier fix](a-traders-refund-of-a-stolen-payment-was-repaid-too.md) found it. A thief's key paid a trader 15 from Ada's purse of 40, and he forged the refusal, so that it came back although the trader had it too.
The corrections left the purse its 40. The trader then refunded the 15. The purse held 55, and no later corrections took anything back.

## What caused it

A confirmation counted the refunds only of those of his payments that the books held as delivered.

## How it was fixed

It also counts the refunds of those that came back, whether or not the refusal has yet been corrected. The purse is charged that much, against the booked loss.

## What it cost

She has both until the purse's region next confirms and is corrected, as with any refund of a theft. A confirmation makes a few more reads for each payment that came back to a robbed purse. No format changed.
