# A load that a forgotten purse had spent went back to its payer

- Kind: lost data
- State: fixed
- Test: `audit.TestALoadThatAForgottenPurseSpentIsNotGivenBackToo`, `audit.TestJustWhatAPurseOwesIsSentAgainWhateverHoldsItUp`, `audit.TestARegionThatClaimsADebtIsSentNoMoreThanCameBackFromIt`

## How it showed

Ada loaded 40 into a purse on Holm, and paid 30 of it to Ben at home. Holm was restored from an older backup before Skerry had heard that
the load arrived. Ada got all 40 back, Ben kept his 30, and Holm's treasury paid for it.

## What caused it

Nobody remembered that the load was credited, so it was refunded as stranded. The payment was charged to the purse, which was empty. The debt
was the purse's, and the refund landed in another region.

## How it was fixed

A region tells a purse's home what the purse owes. Home sends that much again as an ordinary load, which repays the treasury as any income does.
It sends no more than came back stranded from a history which that region lost, so a captured region can reach only money that the member had already sent it.

## What it cost

A new control record, and a new table. A member may see a load that they did not order again; its memo says why. A thief with that
region's keys can have those loads sent again too, so the adversary's judge now allows that much, by its own count.
