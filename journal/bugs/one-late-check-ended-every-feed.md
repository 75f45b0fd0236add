# One late check ended every feed on a node

- Kind: load
- State: fixed
- Test: `api.TestFeedsOutlastOneLateCheckButNotALostQuorum`, `api.TestAFeedOutlastsAChangeOfLeaderButNotItsNodesQuorum`, `web.TestATillWhoseFeedBreaksOffTriesAnotherDoorFirst`, `web.TestPhonesThatLeaveANodeSpreadOverTheOthers`

## How it showed

In `flood --hostile` with seed 318441410330, an honest till was refused 37 of 766 feeds. Reads' p99 was 1.2 s, and payments' in the worst ten seconds 493 ms.

## What caused it

A node asked a quorum whether it was still up to date, and ended all its feeds if one answer took over a second. The pages then came back together, to the same node.

## How it was fixed

Feeds go on for two seconds after the last check that passed, which outlasts a late one or a change of leader. A feed that opens meanwhile waits, and is not refused.
A page backs off with jitter, and moves to a node chosen at random.

One run of [the hostile flood](../hostile-flood.md#with-the-scheduler), at 9b728ed on a quiet machine, kept every promise, with a worst window of 82 ms. It used the pooled
client and did not attack `/live`. The first seed [now gives 163 ms](../under-load.md), and refuses no till. The hostile flood has not been run with phones. Two feeds that were dropped in one `market --phones` were never traced.

## What it cost

A till on a node that is cut off can look live for two seconds. A node that stalls for longer than that still ends all its feeds.
