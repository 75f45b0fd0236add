# The new pages swamped nodes of level 1

- Kind: load
- State: fixed
- Test: `cli.TestDataOfLevel1ComesOverTheFloor`

## How it showed

`drill flood --phones --days 7 --old` left 11,640 members unanswered, and 30,796 in a second run. No answer was wrong.

## What caused it

The wallet hedges three times within 210 ms, and counts on crowded nodes to refuse hedges. A node of level 1 makes a handshake for each, so it stayed crowded.

## How it was fixed

Answers say whether such a node remains. Meanwhile pages hedge a second apart, try a scan twice as often, and keep no standbys. [The journal](../failing-at-full-rate.md) has the runs.

## What it cost

During an upgrade, a hung node delays its members by a second or more.

The fix and its own tests are in 82d4b407, which is bundled, and serves the pages wherever such a node can remain. See [one rule set](../one-rule-set.md).
