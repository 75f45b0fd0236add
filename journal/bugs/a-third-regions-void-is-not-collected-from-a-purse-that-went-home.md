# A third region's void refund is not collected from a purse that has gone home

- Kind: lost data
- State: fixed
- Test: `audit.TestAThirdRegionsVoidRefundIsCollectedFromAPurseThatHasGoneHome`

## How it showed

A developer found it while fixing [the case of two regions](a-void-was-not-collected-from-a-purse-that-went-home.md). Ada of Skerry paid a shop on Fara from her purse on Holm. Fara was rolled back, and a refund of 5 overtook its refusal.
The purse went home with both. Holm's correction made the refund void, and its treasury paid. Ada kept 105 of her 100.

## What caused it

A debt is charged at home by a correction between home and the purse's region. Corrections are only of closed generations, and these two regions have closed none.

## What was tried

The comparison was made to take in every pair of regions, and every purse's debt, whoever had lost history. Still nothing was charged. Nor would the ledger take such a correction, since its index is in no closed generation. It was not kept.

`audit.TestADebtOfAPurseThatHasGoneHomeIsCollectedOnceItsRegionIsRestarted` shows that a new generation of the purse's region lets the debt be collected.

## How it was fixed

[Recovery was redesigned](../recovery-by-cases.md). Home pays a purse's debt, whatever its cause, out of what came back from that purse. Two regions that were never restarted now confirm their debts too.

## What it cost

Any region can now claim a debt, and not only one that lost history. The trustees must still approve it.
