# A crowded door shut the follower out

- Kind: load
- State: fixed
- Test: `api.TestTheDoorKnowsTheDialsOfTheStaffAndOfNobodyElse`, `api.TestAKnockThatIsOverheardOpensTheDoorOnlySoOftenAndForItsKeyAlone`, `door.TestTheStaffGoFirstHoweverLongTheyHaveWaitedAndAreNeverReset`, `httpd.TestAFullServerKeepsAnOfficersConnectionsThoughHerHostHasMost`, `schedule.TestJobsThatGoAheadWaitForNoCrowdAndStarveNobody`

## How it showed

A model ran a flood with two nodes down on a busy host. The backup follower could copy from no node for 86 s, so nothing was credited from abroad and no cargo could be loaded.

## What caused it

The follower's node was one of the two, and its dials at the others waited among the phones'. A dial at the region's hostname was even held for a hedge that no program sends.
By reading, there were two more: a full node evicts from the host with most connections, which an officer's is, and her reads waited for a round of all the crowd's hosts.

## How it was fixed

The Go client puts a [knock](../knocks.md) in its hello if its key is an officer's, a trustee's or the follower's, and such a dial goes first. Both clients say that no hedge will follow.
An officer's connection is not evicted, and her read goes to the head of its class.

## What it cost

A knock shows a listener that two dials are by one officer. The console cannot knock, so its first dial at a node waits as a wallet's does.
