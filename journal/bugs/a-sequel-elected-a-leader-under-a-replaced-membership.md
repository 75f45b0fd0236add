# Entries from a rotten log elected a leader under a replaced membership

- Kind: lost data
- State: fixed
- Test: `consensus.TestANodeThatMissedAReplacementDoesNotUndoAPaymentWithARottenLog`, `consensus.TestNodesThatMissedAReplacementElectNobodyWithItsRottenLeaver`, `consensus.TestAgreementSurvivesRotDuringReplacements`

## How it showed

A tester of [the fix for three rotten logs](three-rotten-logs-stopped-a-region-whose-sound-ones-were-behind.md) found it, on real nodes, within half an hour of that fix. One node was off while a dead one was replaced.
The power then failed, and one bit flipped in a third node's log. Those three came up first and elected a leader, which overwrote an acknowledged payment. No alarm was raised, and the money was spent again.
That happened in 5 runs of 7. In another story, two nodes that had missed a replacement met its rotten leaver, and the region committed two histories in 5 runs of 5.

## What caused it

A change of membership takes effect when a node knows it to be committed. That is safe only because a log that holds a second change knows the first to be committed: the leader's append said so.
A sequel, the entries that a node with no leader takes from a rotten log, says nothing of commits. The node took all three steps of the replacement, and stood with a long log, counting by the old five.

No random test had both rot and replacements.

## How it was fixed

A sequel ends before any change of membership. So it alters neither the changes in a log nor the commit index. Inferring the commit of all but the last change would stall less often,
but would let a sequel commit, and that is a further thing to prove.

These are the things that are assumed of how a log came by its entries:

| Who assumes | What | Why a sequel keeps it |
|---|---|---|
| Raft's logs | An index and a term name one entry, and all before it | It is taken only where it is known to follow the log's last entry |
| Elections | A log is a part of one leader's, and a voter keeps what it acknowledged | It only appends, and never over hidden entries |
| Terms and votes | No entry is of a later term than its node's, and a node votes once in a term | The term is raised in the same write. In the same term the vote stays |
| Replacements, leavers and `dismiss` | All but the last change in a log are known to be committed | **It did not.** It now holds no change |
| Commits and old disks | Only an acknowledgement to the leader that asked counts | It sends none, and raises no standing |
| Heartbeats | They commit only what was seen to match that leader's log | It counts as no match |
| Floors | A log that reaches a floor holds whatever was committed below it | That is so of any part of a leader's log |
| Marks | They follow every write | It is an ordinary write |
| Welcomes and stamps | They are noted as entries are appended, and a boot is clean only once its own welcome is applied | It is an ordinary append, and commits nothing |
| Lineages and histories | Nothing is taken from another | Its message passes the same checks as any |
| Reads | A leader commits in its own term, and hears a quorum | It is taken only with no leader |
| Snapshots | They hold only what is committed, and nothing is appended while one is crossed to | It commits nothing, and waits for a fetched snapshot or a replay |

The new random test mixes rot, replacements, blackouts and partitions. Without the fix, 2 of its usual 50 stories have two leaders in one term. With it, 7,000 stories pass, and the tester's own lost nothing in 5 runs of 5.

## What it cost

Availability, in a case that stalled before there were sequels too. If the entries that only rotten logs hold include a step of a replacement, and no snapshot reaches past it,
[the region stays stopped](rot-at-the-end-of-all-five-logs-stops-the-region.md). No speed, and no format.
