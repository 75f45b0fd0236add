# A rollback that shows no outage is credited across a gap

- Kind: lost data
- State: limit
- Test: `ledger.TestARollbackThatShowsNoOutageIsNotCreditedAcrossAGap`, `node.TestARollbackOfTheFollowerTooCertifiesNoSecondHistory`, `node.TestARollbackThatShowsNoOutageCertifiesNoSecondHistory`, `node.TestARollbackWithinOneTermIsFoundThoughTheLogCannotShowIt`

## How it showed

Ada sent Cai all her 100. Her region went back to an earlier state, clocks and all, and she sent him 1, 1 and 98. The last came alone, and Cai held 198.

## What caused it

Across a gap, two histories are told apart by the outages that their checkpoints list. A region whose clocks go back with it sees none. Nor does one that
runs again within 15 seconds of when its copy was made. And past 16 outages, or beside cargo under retired keys, a slice that joins an earlier one is taken, though it cannot be compared with a later one.

## What was tried

Listing outages was built, and [closed the case of disks put back by hand](two-histories-are-credited-across-a-gap.md). This test still fails with it.
Listing every election instead would also catch a restart with the clocks set back, but the list would fill in an hour of faults, and true certificates would then wait.

Then every slice with a gap before it was made to wait, whatever its outages. That passes this test, and failed 38 others of the ledger's, such as
`TestCertificatesSettleAloneAndInAnyOrderThroughPowerCuts` and `TestAFreezeFollowsTheMemberInAnyOrder`. With every region honest, one lost drive would hold up all
later payments and freezes, and a traveller's certificate would be of no use in a split. It was taken out.

**It is closed for a region that [waits for its follower](../waiting-for-the-follower.md).** Nothing leaves that the follower lacks, and the follower takes no second history without stopping the region. The last two tests show that.
**That is the default:** a region is [founded with its follower](../the-follower-in-the-charter.md), so no snapshot is from before it was awaited.
It also ends a race that a model acting as a tester found, in which an export left before a running follower had reported.

## Why no fix is possible

What is left is a rollback that takes with it every machine that the source asks: a region that was told to go without a follower, or one whose follower is put back, emptied or given up too.
In a region that was founded without one, a snapshot from before the follower's first copy is of a region with no follower. A follower that loses both the end of its log and its note of that end is one that was put back.

The source cannot help. A machine whose memory and clocks both go back is in a state that it was truly in, and must do again what it would have done then.

Nor can a destination, if a certificate is to settle alone. Suppose that one could: it takes a certificate whenever the records that it holds are of the same history, and never
otherwise. The source does not know how many it holds, so one certificate must serve for every number. Now give somebody that certificate, the source's state before
the gap, and its random draws. He runs the source with each payment that could have come first, hands the result to a fresh destination, and offers the
certificate. It is taken for the true payment alone. He goes on to the second, and so reads the whole gap out of the certificate, however long the gap is. A certificate
of bounded size cannot hold that. So it must either grow with the gap or wait for it, and in both cases it no longer settles alone.

Even that would not keep the money from being credited twice. Let Ada's second 100 go to a third region, cut off from Holm. Each destination then sees a
whole stream with no gap, the same in every byte as in a history with no rollback, where it must credit it.

## Known issue

If a region's machines are rolled back together with their clocks, another region can credit the same money twice.
That cannot happen while the region [waits for its follower](../../docs/operate.md), as it does by default, unless that is put back, emptied or replaced too, or loses both the end of its log and its note of that end, or the snapshot is from a time when it waited for none.
When the missing cargo arrives, the stream halts with an alarm, and the trustees must correct it.
