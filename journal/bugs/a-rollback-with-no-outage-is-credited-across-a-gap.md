# A rollback that shows no outage is credited across a gap

- Kind: lost data
- State: open
- Test: `ledger.TestARollbackThatShowsNoOutageIsNotCreditedAcrossAGap`

## How it showed

Ada sent Cai all her 100. Her region went back to an earlier state, clocks and all, and she sent him 1, 1 and 98. The last came alone, and Cai held 198.

## What caused it

Across a gap, two histories are told apart by the outages that their checkpoints list. A region whose clocks go back with it sees none. Nor does one that
runs again within 15 seconds of when its copy was made. And past 16 outages, or beside cargo under retired keys, a slice that joins an earlier one is taken, though it cannot be compared with a later one.

## What was tried

Listing outages was built, and [closed the case of disks put back by hand](two-histories-are-credited-across-a-gap.md). This test still fails with it.
Listing every election instead would also catch a restart with the clocks set back, but the list would fill in an hour of faults, and true certificates would then wait.

A machine whose memory and clocks both go back cannot know where its second history began. Its certificate would have to tell, for each earlier size, whether
a root of that size is its own, and that takes some bits for every record in the gap. So a certificate of bounded size cannot both settle alone and exclude this.

## Known issue

If a region's machines are put back to an earlier state together with their clocks, another region can credit the same money twice until the missing cargo
arrives. The stream then halts with an alarm, and the trustees must correct it.
