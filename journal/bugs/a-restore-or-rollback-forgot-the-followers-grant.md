# A restore or a rollback forgot the follower's grant

- Kind: lost data
- State: fixed
- Test: `follower_grant.txtar`, `node.TestAFollowerBringsBackItsGrantAndNoOlderOne`, `node.TestEachLineageAwaitsTheChartersFollowerFromItsFirstEntry`

## How it showed

A model acting as a tester found it. Five machines went back to before `backup allow`. The follower was refused, so nobody reported the rollback, and 100.00 was credited in two regions. After a restore onto older homes, the nodes encrypted to a dropped key, or refused the follower with no alarm.

## What caused it

The grant, which names the backup keys, lived only in the nodes' homes. Also, a node compared its log only with a copy under its present keys.

## How it was fixed

The follower keeps its grant, sealed by the nodes, and gives it back before it asks for anything. Every history of the lineage is compared with the region, whatever its keys. See [the decision](../the-follower-keeps-its-grant.md).

## What it cost

One more request each second. It let [a dismissed follower come back](a-dismissed-follower-came-back.md).
