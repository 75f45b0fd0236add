# Two histories of one stream are both credited across a gap

- Kind: lost data
- State: open
- Test: `ledger.TestTwoHistoriesAreNotBothCreditedAcrossAGap`

## How it showed

Ada sent Cai all her 100. Her region's disks were put back by hand, and she sent him 1, 1 and 98. The last came alone, and Cai held 198.

## What caused it

A slice proves roots only at its own edges. With a gap between two slices there is no size at which to compare them, so the fork shows only when the gap fills.

## What was tried

Nothing yet. To hold imports back until the gap fills would let one sunk drive block a stream. A slice could carry a consistency proof to the
last checkpoint that its destination acknowledged. That changes the format, and would not cover what the rollback had made its source forget.

## Known issue

If a region's disks are put back by hand, or its keys are stolen, another region can credit the same money twice until the missing cargo
arrives. The stream then halts with an alarm, and the trustees must correct it.
