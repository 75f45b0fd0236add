# One theft was repaid twice, if the time had gone back or a payment was at sea

- Kind: wrong answer
- State: fixed
- Test: `audit.TestAThiefOfARegionsKeysGetsNoKeyOfATruePurse`

## How it showed

A thief paid 59 of Ada's purse to Ben at home, who loaded it into his own, where the thief spent it again. `corrections` drafted 59 for each purse, as proved.
In one story the region's time had been put back in between. In the other the thief had also sent 1 from the first purse to a region that no boat had reached.

## What caused it

[A sum that goes round](one-theft-was-repaid-many-times.md) is known by a load that is dated after the first theft. Dates can go back. And a purse with a payment
pending is not listed yet, so its theft was not counted as the first.

## How it was fixed

Repayments are left to the trustees while the list of thefts is provisional, and in a region whose time has ever gone back by more than a second.

## What it cost

A flag in a region's books. After one such change of its time, every repayment of a purse there needs the trustees' judgement, for good.
