# A member who works with a thief doubles her purse

- Kind: lost data
- State: fixed
- Test: `audit.TestAMemberWhoWorksWithAThiefGainsNothing`

## How it showed

A thief with Skerry's keys gave Ada's purse a key of his own, and paid its 60 to her friend Cai. After the cure the cooperative repaid the purse, so the two had 260 of their 200.
Each region judges only the purses that it holds, so they can load the same 60 into a purse elsewhere and do it again there. No cap bounds it, since no forged money crosses.

## What caused it

What a thief's key spent of a purse is repaid at the cooperative's expense, and is not followed to its payee.

## What was tried

Two changes were built and run. Leaving every repayment to the trustees changed nothing, since they see just what they see for an honest victim, and this test still failed.
Repaying nothing made it pass, and left honest members robbed: `audit.TestAPurseEndsWithItsOwnMoneyAndNoOther` and many others failed.

## Why no fix seemed possible

Let Ada be innocent, and Cai a shopkeeper who gave the thief goods for the 60. Every order, record and line is then the same as here. So any rule that takes the 60 from either
of them here takes it from an innocent member there. Only evidence from outside the books can tell.

The same holds when she repeats it in other regions. Cai pays the 60 to Ada at home, she loads it into a purse in a third region, and the thief spends that too. Now let Cai
owe her 60 for wool, and both payees be shopkeepers. She has then been robbed of 120, and again every record in every region is the same
(`audit.TestAMemberWhoIsRobbedInTwoRegionsIsRepaidInBoth`). That goes for any number of rounds, by any path: read each of the thief's payments as a theft, and every other as honest trade.
So no rule can repay less, even one that sees all regions' books at once. It could only leave the repayments to the trustees, which was tried, and they would see no more.

The argument needs a payee who could be a stranger. Where the books show that the payee is [the member herself](a-theft-into-her-other-purse-was-repaid.md), nothing is repaid.

## How it was fixed

At level 2 no theft from a purse is repaid. A purse [takes a key only on its member's signature](../purse-anchors.md), so a thief of the region's keys cannot spend it.

## What it cost

Each load carries the proof of its keys.
