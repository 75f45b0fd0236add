# Two seeds that failed in consensus

[The final check](final-check.md) left two seeds failing at 072c5ac. Both were defects of the product.

## Messages without end

Seed 3775094618000471 did not end, and reached 7 GB. We printed every message. From 18,165 ms on their number grew by a third in each millisecond,
and nearly all were one append and its rejection.

The nodes were stray spares. Three had started again from old copies, and so elected a leader that lacked what a fourth had committed. No promise
covers their history, but a real region can be put in that state by vouching wrongly. The fourth answered early appends with its commit index, 27, which raft
took as a match. It then rejected the append that followed entry 27. Raft answers a rejection at once, and never goes below a match, so it sent the same
append again. Each repeat by the network began another such exchange, and none ended. Without repeats the two would still have traded messages as fast as they could.

We already knew this loop for a follower that restarts with less than it had acknowledged, and had closed that one case.

| Option | Verdict |
|---|---|
| Drop a rejection at or below the match | It ends this loop. By reading, another is left: a suspect follower's acknowledgements are capped, so it can go from probing to replicating and back for ever, above the match |
| Show raft at most 16 of a follower's rejections in a tick | **Chosen.** A rejection is the only reply that sets the leader back, so any endless exchange of appends needs them. One that is dropped is as one lost, and costs a heartbeat's wait |

We read the other replies for the same fault. A yield goes to a node with a longer log, so a chain of them ends. A founder's share is answered only
by a node that has settled, whose answer gets none. A report to a former foreigner is sent once for each time that it was one.

The simulation now fails if a node sends 10,000 messages between two ticks. Without the cure, this seed fails so at 18,183 ms.

**Why the checks missed it.** The tests of consensus keep within the faults that are tolerated, where committed entries never differ. Only spares go beyond
them and then meet, and it took entries sent one at a time: with larger batches our first regression test passed without the cure.

## The wrong leaver, again

In seed 2093526229000379 node 5 was dead, with 7 named to replace it, and node 6 was restarting, with 8 named to replace it. Node 7 was ready first. The leader
took the vote of the leaver that had been silent longest, and chose 6: a broken connection counts as never having been heard, and 5 had lost its power without breaking any. Two more disks were lost, and
with 5 still a voter the region stopped.

That rule was itself [a mend](changed-tests.md#two-replacements-and-the-wrong-leaver) of an earlier guess. No rule of that kind can be right, since a
leader cannot tell a dead node from a silent one. The charter knows: each amendment replaces one node, and it keeps the nodes of every epoch. So consensus
now asks who succeeds each leaver, and a successor takes that node's vote. We give up one thing. The successor of a living node no longer takes a dead
leaver's vote by luck, so that dead node counts against the region until its own successor comes, as an operator would expect.
That proved [too much to give up](bugs/a-dead-leaver-kept-its-vote.md).

The simulation's operator had been allowed to dismiss a dead leaver when replacements overlapped, to excuse the guess. That is removed.

**Why the checks missed it.** The test of the earlier mend had the dead leaver silent for longer, as the rule assumed, and `dismiss` excused the wrong choice
whenever the disks were lost during the joint step.

## Two that asked for a suspension too early

Seeds 13732432996399530953 and 17604139124464567573 failed just before b2c5acd0 and passed after it, which changed their stories. We replayed both at the older commit. **The simulation was at fault, and not the product.**

Each begins at level 3. Its storm gave region 1 a suspension, which needs level 4, and ended before that region had activated. The simulation demands an answer to every order before it finishes the upgrade, so it waited for one that could not come.
A real node rejects such an order before it is proposed. With nothing changed but the upgrade finished first, the storms are as they were, and both seeds pass.

## Before 0.4

One fresh seed failed within the first few hundred at ac5a8200: [a spare that led kept a crossed swap unsigned](bugs/a-spare-that-led-kept-a-crossed-swap-unsigned.md).
After that fix 2,061 passed and none failed. Of those, 710 were chosen to swap spares, and the last 190 ran at d1332de5.
