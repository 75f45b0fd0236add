# Two histories of one stream are both credited across a gap

- Kind: lost data
- State: fixed
- Test: `ledger.TestTwoHistoriesAreNotBothCreditedAcrossAGap`, `ledger.TestTwoHistoriesOfAGenerationThatBeganAfterTheCopyAreToldApart`, `ledger.TestCargoBeyondTooManyOutagesWaitsForItsGap`, `node.TestACheckpointListsABlackoutAndNoNodeSignsOneThatHidesIt`

## How it showed

Ada sent Cai all her 100. Her region's disks were put back by hand, and she sent him 1, 1 and 98. The last came alone, and Cai held 198.

## What caused it

A slice proves roots only at its own edges. With a gap between two slices there is no size at which to compare them, so the fork shows only when the gap fills.

## How it was fixed

No proof of bounded size can link a certificate to every size that its destination may hold. But a second history begins when a region starts
from older disks, and the region sees that as an outage. Each checkpoint now lists the indexes at which its stream's last 16 outages fell, with the
time that the region had been off. The destination compares that list with the one of the largest checkpoint that it holds, and halts before it credits anything.
A rollback that shows no outage is [still open](a-rollback-with-no-outage-is-credited-across-a-gap.md).

## What it cost

A checkpoint grows by about 8 bytes for each outage listed, and the store's format rose. If 16 outages, each followed by a record, lie between a slice and the
largest checkpoint held, then a slice with a gap before it waits until its neighbour has come.
