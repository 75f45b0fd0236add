# A node that disagrees stops

## The problem

One node of five was upgraded from 72cb297b to e1dfa224, as the runbook said. A till's sale was then "refused. Nothing was paid" on that node, and paid on the other four.
The node went on serving its own balance, and could have led. Nodes compared digests every ten seconds, and only raised an alarm.

## Who may serve

| Option | For | Against |
|---|---|---|
| A lease: serve only while two peers have agreed in the last second | Holds even if no digest can be swapped | Two nodes down and one slow would stop a sound region. So would a restart, until the first swap. Not built |
| Digests in Raft's messages, or in the log | No extra calls | e1dfa224 closes a connection at one extra byte, and upgrades are when this is needed. Not built |
| **Serve until a difference is known; then only as one of three** | Costs nothing unless ledgers differ | A node that can neither make nor take a call, yet follows the log, is not compared |

A call carries the caller's digests too, so one direction is enough. The majority must go on agreeing for as long as the odd node goes on differing. Otherwise its vote
would let two nodes serve alone.

The sound four see the difference as well, and for a moment may not know that they agree with each other. They get 400 ms to find out, so that one bad node causes no election among the rest.

Nodes apply entries in runs, and have a digest only where a run ends. e1dfa224 left it to chance whether two had one in common. Runs now also end at each multiple of 32.
A swap sends 8 digests, where the old one sent 256. Beside e1dfa224 it is still chance, so a node keeps that release's digests until it has applied as far.

With real processes, 64 payers and 1,800 to 5,000 payments a second on three cores, one node was restarted with a payment that was in no log, and asked for that balance every 20 ms:

| The odd node | Its last wrong answer, from the start of its process | Slowest payment |
|---|---|---|
| New, beside four of e1dfa224 | 387, 290 and 355 ms | 557, 97 and 74 ms |
| e1dfa224, beside four new | 302 and 359 ms | 367 and 104 ms |
| New, beside four new | None, twice | 185 and 94 ms |

## What a stopped node does

**It goes on voting and applying.** The first idea was to exit, or to freeze the disk. But the three may be the wrong ones, and then the ledger to copy must be up to date.
The region's log also keeps its five disks.

**It may carry the log.** If no stopped node could be Raft's leader, a tie could never be broken: a node that comes back must catch up before it can be compared, and its short log wins no election.
So a stopped node stands only after two seconds with no leader, hands over to any node that has not stopped, and does none of a leader's other duties.

**It copies, and does not replay.** Setting the store aside, as for rot, needs no new code. But in a young region the node would then replay the log under its own rules, and differ again.
So the repairer copies from named donors in the running process, after saving the old ledger as it does for a node that was away too long.

**A copy is no second opinion.** A stopped node lends none, except to a node that an operator has told to take it. The first simulation expected two nodes that came back always to break a tie,
and failed where both needed a copy. The expectation was wrong: an operator decides then.

**Mixed builds are remembered.** Otherwise an operator who finished the upgrade would have decided for the old rules without knowing it. The others remember it for a node of e1dfa224, which cannot.

**e1dfa224 does not stop itself,** so three upgraded nodes that agree drop its messages. The first test of that had one old node odd, and the other sound. The odd one went on answering,
which the sound one allows if it leads. Shunning both would leave three nodes with no spare, so that is left as a limit. A change of rule makes both differ, and both are then silenced.

The verdict was first a file in the store's directory. After a restart, rewriting it stopped the node, which watches those files. It is now one directory down.

## Holding a refusal

A refusal waits until a peer has the same digest at that entry or later. The digest covers the receipts, so that needs no new message and works beside e1dfa224.
Two nodes of one build can be wrong together, so among mixed builds it waits for two peers.

`go test ./internal/node -bench Refusals` ran five nodes in one process on three cores, alternately. The figures are microseconds for each order, for three runs.
The machine's load average passed 700 during the second and third.

| Payers | Refused | Before | Swaps alone | Swaps and the hold |
|---|---|---|---|---|
| 1 | None | 1,736, 1,694, 2,954 | 1,855, 2,633, 15,710 | 2,457, 2,792, 2,693 |
| 1 | 5% | 2,172, 2,338, 2,483 | 2,008, 2,377, 2,109 | 1,816, 8,581, 2,381 |
| 1 | All | 2,075, 1,970, 2,338 | 1,916, 2,297, 2,007 | 2,420, 3,961, 2,546 |
| 64 | None | 113, 155, 302 | 119, 195, 329 | 129, 713, 231 |
| 64 | 5% | 131, 193, 510 | 128, 177, 318 | 137, 261, 199 |
| 64 | All | 139, 221, 568 | 125, 203, 235 | 165, 393, 142 |

A second series was quieter, and was cut short in its third round:

| Payers | Refused | Before | Swaps alone | Swaps and the hold |
|---|---|---|---|---|
| 1 | None | 2,281, 1,897, 2,074 | 1,699, 1,704, 2,693 | 2,603, 2,124 |
| 1 | 5% | 2,024, 2,222, 2,039 | 1,705, 2,126, 1,954 | 2,063, 2,369 |
| 1 | All | 1,825, 1,774, 2,033 | 1,665, 2,074, 1,900 | 2,339, 2,913 |
| 64 | None | 140, 128, 132 | 139, 139 | 135, 135 |
| 64 | 5% | 122, 124, 145 | 140, 144 | 163, 136 |
| 64 | All | 133, 140, 162 | 157, 144 | 187, 163 |

With no refusals the last two columns run the same code, so those rows show the noise. A lone refusal takes 0.5 to 1 ms more, and a load of nothing but refusals about a sixth more. That is cheap, and it is kept.
The cost of the swaps is within the noise. Holding accepted payments too would add the same to each, and was not built [until later](seconding.md).
