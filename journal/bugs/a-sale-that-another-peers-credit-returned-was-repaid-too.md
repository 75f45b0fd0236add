# A sale that another peer's credit returned to a robbed purse was repaid too

- Kind: lost data
- State: fixed
- Test: `audit.TestAMemberWhoWorksWithAThiefGainsNothing`

## How it showed

An independent review of [a fix](a-sale-went-back-to-a-purse-and-was-repaid-too.md) found it. Holm forgot that Ada had paid a sale from her purse on a third island, and a thief's key paid
the same sale from her purse on Holm. One plan both moved the 15 back to that purse and repaid it as stolen. The purse ended with 75 of its 60, and the plan asked for no second round.

## What caused it

A robbed purse waited only for proved credits from its own home region.

## How it was fixed

It waits for a proved credit from any peer. If the credit is unproved the purse does not wait, but the plan is not final, and the next round charges what came back.

## What it cost

A second round of corrections in those cases.
