# A volume was called lost while the one node that had it was slow

- Kind: wrong answer
- State: fixed
- Test: `node.TestAVolumeIsNotCalledLostWhileItsOnlyHolderIsBrieflyAway`, `node.TestAVolumeIsLostOnlyOnceEveryPeerHasDeniedItOrIsOutOfReach`, `cli.backup_meets_rot.txtar`

## How it showed

A tester, which was a model, saw `backup_meets_rot` fail once in a fresh clone, and then pass 60 times. Four nodes had a rotten volume and the fifth a sound one. `backup make` went without the volume, and said that no node in reach had it.

## What caused it

A node asked each peer once, for one second, and skipped any that it had not heard for two. Two denials made a volume lost. A recovery's confirmations went by the same answer, and so did the imports that are passed over for want of a volume.

That run's logs were not kept. But the script restarts all five just before, and in another test a node had yet to hear two running peers a second after such a restart. Stopping the fifth node shows it every time.

## How it was fixed

Silence is no denial. A node asks until each peer has answered, or has been silent for a minute. A peer that has the file, and whose ledger has yet to name it, has not answered. All three uses go by that one search.

To wait for all five, as a repair does, would end all backups of a region with a dead node and a lost volume.

## What it cost

If no other node has a volume, a backup, a confirmation or such an import waits up to a minute after a node falls silent, or after the asking node starts. Nothing waits while any node that answers has it.
