# One theft from a purse was repaid many times

- Kind: wrong answer
- State: fixed
- Test: `audit.TestAThiefOfARegionsKeysGetsNoKeyOfATruePurse`

## How it showed

A thief passed 60 through two purses, and `corrections` drafted 60 for each, as proved. No cap bounds that. It also repaid a purse whose payee had refunded
the theft after the cure, one that he had paid to its own account at home, and one whose payment was about to come back.

## What caused it

A repayment was doubted only if the same purse had been paid between his first payment and the cure.

## How it was fixed

It is left to the trustees if the purse has ever had a refund, or money from anywhere but its home region, or if it was funded after he began at any of that
region's purses here. So a region repays unasked no more than those purses held at one moment. A payment to the purse's own account is no theft, and nothing is
drafted while a payment is pending.

## What it cost

Two more fields in a confirmation. More repayments need the trustees' judgement, and some wait for a boat. A member who works with the thief [still doubles her own purse](a-member-who-works-with-a-thief-doubles-her-purse.md), once in each region.
