# What a thief paid into a member's other purse was repaid

- Kind: lost data
- State: fixed
- Test: `audit.TestAThiefOfARegionsKeysGetsNoKeyOfATruePurse`

## How it showed

A thief's key paid 60 from Ada's purse on Holm to her own purse in a third region. The cooperative repaid it unasked, and she had 160 of her 100.
Unlike [a payment to a friend](a-member-who-works-with-a-thief-doubles-her-purse.md), this is one that the books can tell from a theft.

## What caused it

Only a payment to her account at home counted as still hers.

## How it was fixed

An outcome says whose purse each payee is. The source now notes an export that reached the payer's own purse, and does not count it as stolen.
It does not believe an outcome from before a cure of that region, so there the sum is repaid if [the trustees choose](a-cure-of-the-other-purses-region-repaid-what-she-had.md).

## What it cost

A row for each such export. If the thief spends the sum again at the second purse, it is repaid there, and that needs `--unproved`.
