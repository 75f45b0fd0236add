# A beat for the log

A phone cost five nodes 1.7 ms, and consensus with the store a quarter of that. Whatever else was saved, rounds got smaller and spent it,
since the leader's [rest](peak.md#less-for-each-round) shrinks with the load. A round costs ten syncs, five commits to the store and 28 messages,
however little it carries. Besides, each order was checked alone and forwarded alone.

## What was built

- **Longer rests.** After a busy round the leader rests for up to 20 ms, in step with the busiest processor, where it rested for up to 10.
- **Orders gather to the beat.** Every node sees the rounds come, and knows the leader's rule. So it holds its own orders until 4 ms before the next
  round, or until it has 24. They then share one check of signatures and one message. No message has changed, so it works beside the first release.
  Nothing waits after a round of fewer than three batches, or if the rest is under 8 ms, or while imports bring rounds sooner than the rest would.
- **A read's heartbeat is answered with the round's acknowledgement,** and so the leader confirms the read with the commit. That is five messages for each follower in place of seven.
- **The uptime needs no system call.** It was 0.8 to 1.4% of a node. A suspension also moves the wall clock, so the kernel is asked only when that strays, and once a second.
- A message's envelope no longer escapes to the heap. It was half of what receiving allocated.

## Figures

**These are too few.** `steady --phones --scale 0.25 --rate 4000 --for 10s` was run three times for each variant on a quiet 32-core machine, two at a time.
But its host withheld 325 to 635 core-seconds from five of the six turns, and most drills in them, old and new alike, left members unanswered. What remains is below.
The last two rows ran side by side, at the start of one of those turns. The variants are in the commit "consensus: try longer rests, with orders gathered to the beat".

| | ms a payment | p50, ms | Of the profile: messages | Log and mark | Apply | Signatures |
|---|---|---|---|---|---|---|
| As it was | 1.90, 1.73 | 34, 12 | 5.4, 7.8% | 2.5, 2.9% | 4.3, 4.0% | 4.6, 4.6% |
| The same, with no mark and no backup | 1.71 | 11 | 7.6% | 1.9% | 4.2% | 5.4% |
| Only the uptime and the envelope | 1.73 | 17 | 6.8% | 3.6% | 4.2% | 3.6% |
| **All of it** | 1.62 | 26 | 3.4% | 2.4% | 3.5% | 2.7% |

So those four fell from about 18% of the nodes' time to 12%, and the median wait rose by some 9 ms. On eleven cores of a very busy machine, at 1,800 a second and in turn, the old build
took 2.04, 2.24 and 1.77 ms, and the new 1.64, 1.68 and 1.59. Longer rests without gathering took 3.25, 1.69 and 3.48. The load was starved in six of those nine runs, so they rank nothing,
and **what each change gains by itself is not known.** Two of the three new runs held two elections, and none of the old. A rest does use up some of a follower's patience.

At first orders also gathered to whatever rhythm imports gave the rounds. In `flood --scale 0.1 --rate 4000`, in turn on the busy machine, the median wait was then 40, 26 and 23 ms,
against 15, 18 and 22 with the old rests and no gathering. So they no longer do. That was not measured again, and the longer rest may be part of the loss.

## What else consensus costs

By the same profiles, the marks take 1.2% of the nodes' time, the swapping of digests with the hold on refusals 0.9%, and feeding the backup under 0.3%. None was changed.
Asking one peer about a refusal and not four, and swapping in one direction only, might save half of the second.

Go's scheduler is 4 to 6%, and did not fall. Two threads in place of four halved that in the profile, but the only such run on a fairly calm host collapsed.
Rests of 35 ms were never reached. Above 20 ms followers would probe the leader in every rest.

## Two silent nodes

The survivors campaign in turn, a tick apart, and waited for the turn of a follower that had died with the leader. A candidate with a short log also yielded only after two
refusals, though with two nodes gone one is fatal. A follower that has left the detector's probes unanswered is now passed over, and counted out.

| Fake clock, 120 seeds: the gap in ms | Median | p90 | Longest |
|---|---|---|---|
| Before | 77 | 157 | 175 |
| After | 76 | 81 | 92 |

## A starved leader

On a tenth of its processor a leader took 32 to 302 ms from deciding to hand over until another led, and took no proposal meanwhile. Raft waits for the successor's last
acknowledgement. The order to stand now follows the entries at once, on the same connection. The one such handover that we saw since took 49 ms.

In `flood --phones --scale 0.1 --fail cpu`, in turn on the busy machine, the worst window was 293, 421 and 370 ms before, and 285, 260 and 286 after. But in five of the six later hits
the followers deposed the leader first, so chance has a part in that. If the order overtakes the entries, as the fake network allows and TCP does not, the election fails, and costs about 350 ms.

**Counting a late tick for more** was tried, to find a slow leader sooner. It saved 8 ms of 318, and raised the elections among nodes that all stutter from 1 to 6 in three minutes. It was dropped.
