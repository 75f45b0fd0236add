# Cargo that left on stale state

A payment that is cancelled before it leaves must never be paid. Three ways round that were known. The first designs below, and the trials, were made by models.

## A node that is behind

After [a power cut](bugs/a-cancelled-export-left-after-a-power-cut.md), a leader sent an export while the cancel still lay in the part of its log that it had yet to replay. On real nodes it happened in the first storm of the first try.

| Option | Verdict |
|---|---|
| Catch up as each call begins | Cures the power cut. But calls last for hours, and a leader may be deposed or paused in one without knowing. A follower may also acknowledge a cancel before the leader has applied it |
| Nodes sign only their newest checkpoint | Under load no three have the same. A checkpoint that was signed earlier would still be used |
| A leader is none until it has applied an entry of its own term | **Built.** It is one condition in `Node.Leader`, and covers pauses, holds, retired keys and releases under a cap. It does not cover a deposed leader |
| A read barrier before each parcel of exports | **Built,** for links, loads and resealing. It is one round within the region for up to 4,096 exports. Alone it would leave the leader's other duties stale |

Every other reader of a stale ledger was read for the same fault. Certificates, statements, confirmations and backups already catch up first. Imports and orders are judged again as they are applied.
The scrubber still counts a replaying leader as the leader, since it must not give up its store.

## An older relay's damaged file

The first design ignored all files of older relays, and left their sources to send again. But 0.3 names its files of exports as 0.2 does, so only the control could be told apart, and to ignore that alone passes every cancel in it.
To ignore both would stop each ferry that has one office on 0.3. So [the fix](bugs/an-old-relays-damaged-cancel-is-passed.md) passes over older files only where control is damaged.

## On real nodes

A tester, which was a model, stopped a leader, cancelled through another node, and resumed it alone with the peer in reach. It also killed or paused nodes as a link was resumed. All 40 cancels won.

The barrier costs little. These are three alternate runs with 200,000 exports, and ten nodes on four cores of a busy machine:

| | 82d4b407 | With the barrier |
|---|---|---|
| `courier load`, four times in each run | 0.21 to 0.35 s, median 0.24 | 0.23 to 0.35 s, median 0.30 |
| A link on loopback, from the first credit seen to the last | 0.70, 0.56 and 0.56 s | 0.84, 0.60 and 0.59 s |
