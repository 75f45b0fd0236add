# Three rotten logs stopped a region whose sound ones were a write behind

- Kind: crash or hang
- State: fixed
- Test: `consensus.TestANodeThatIsBehindThreeRottenLogsTakesTheirLastEntries`, `consensus.TestARegionRecoversInTheSeedsWhoseSoundLogsWereBehind`, `consensus.TestFiveLogsThatRotInTheirLastTwoWritesMendEachOther`, `consensus.TestEntriesFromNoLeaderAreNotTakenToMatchTheLeaders`

## How it showed

An [independent review](../reviews/salvage-and-hidden-commits.md) found it, in 2 of 600 random stories. The power failed under load, up to four logs rotted, and nobody was ever elected.
The same story stopped in 9 of seeds 0 to 5,999. In seven of those, every entry that might have been acknowledged had a sound copy on some disk.

## What caused it

It is the cause of [rot in the last writes of all five logs](rot-at-the-end-of-all-five-logs-stops-the-region.md), but three logs are enough. They alone held the newest entries, which no log yet knew to be committed.
Their nodes could not stand, and rightly refused the sound nodes, which lacked those entries. With no leader, only committed entries were passed on.

## How it was fixed

A node that has had no leader for two seconds asks the rotten ones what follows the end of its log. They send whatever they can read, on either side of a gap, if it is known to continue that very entry. The node only appends,
and acknowledges nothing. Its log remains a part of one leader's, and it can win an election once it reaches the others' floors.
As first made, it took changes of membership too, which [lost payments](a-sequel-elected-a-leader-under-a-replaced-membership.md).

Those seven seeds now recover. In the other two, 2298 and 3431, two entries had rotted in all three logs that held them. They may have been acknowledged, so the region must stop.

## What it cost

Two new kinds of message between a region's nodes, sent only while there is no leader and a log has rotted. An older program refuses them. An entry that was never acknowledged may now be committed after such a power cut, as it may after any other.
