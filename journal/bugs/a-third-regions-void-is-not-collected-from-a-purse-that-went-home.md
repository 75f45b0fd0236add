# A third region's void refund is not collected from a purse that has gone home

- Kind: lost data
- State: open
- Test: `audit.TestAThirdRegionsVoidRefundIsCollectedFromAPurseThatHasGoneHome`

## How it showed

A developer found it while fixing [the case of two regions](a-void-was-not-collected-from-a-purse-that-went-home.md). Ada of Skerry paid a shop on Fara from her purse on Holm. Fara was rolled back, and a refund of 5 overtook its refusal.
The purse went home with both. Holm's correction made the refund void, and its treasury paid. Ada kept 105 of her 100.

## What caused it

A debt is charged at home by a correction between home and the purse's region. Corrections are only of closed generations, and these two regions have closed none.

## What was tried

The comparison was made to take in every pair of regions, and every purse's debt, whoever had lost history. Still nothing was charged. Nor would the ledger take such a correction, since its index is in no closed generation. It was not kept.

`audit.TestADebtOfAPurseThatHasGoneHomeIsCollectedOnceItsRegionIsRestarted` shows that a new generation of the purse's region lets the debt be collected.

## Known issue

If a correction for trade with a third region leaves a purse in debt after it has gone home, and neither its region nor its home has lost history, the member keeps the sum and the treasury of the purse's region is short of it.
`corrections` does not report it. Her next load of that purse repays it. Or restart the purse's region with `amend --restart`, and follow the runbook's step for `--spent-loads`.
