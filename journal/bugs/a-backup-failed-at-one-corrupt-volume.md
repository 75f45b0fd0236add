# A backup failed at one corrupt volume, though other nodes had it

- Kind: crash or hang
- State: fixed
- Test: `cli.backup_meets_rot.txtar`, `cli.TestADeepAuditAsksAgainIfANodeBreaksOffAndSaysWhenItCheckedNothing`

## How it showed

A model acting as a tester found it. `backup make` failed if its node met a corrupt volume on the way, so the region went without that night's backup. `corrections` failed alike.

## What caused it

Only the deep audit [asked again](a-deep-audit-gave-up-at-one-bad-node.md), in a loop of its own.

## How it was fixed

All three share `transfer.Resume`, which lets each of the five nodes break off once.

The first try asked again only after a failed read, and the new test failed in seven runs of eleven. The command finds the wrong hash at the file's last byte, before it hears the node break off.
So it now reads once more before it closes the stream. By then the node knows of the damage too, and says busy.

## What it cost

A node that falls silent in mid-stream counts as a break, so a command can wait six times as long before it gives up. If all five nodes are still mending something, it fails with `busy`, as before.
