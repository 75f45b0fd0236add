# The final check

Made by someone who wrote none of the code, from [the list of promises](../docs/promises.md). The product is that of b192fb3;
2b283cf changed only the drill. Storms and soak ran on virtual machines of 8 cores, one storm to a machine.

| Command | Commit | Result |
|---|---|---|
| `drill storm --json`, twenty fresh seeds | 2b283cf | **All twenty kept every promise**, and none was left untried. 6,033,824 payments acknowledged through 3,160 faults |
| `sim --first N --seeds 2600`, forty ranges from 9530614020000000, a million apart | b192fb3 | **103,952 passed and 6 failed.** All six are [one stall](#the-stall). None gave a wrong answer or lost money |
| `make mutants` | ad1049f | All 35 planted bugs were caught. Not repeated after the last fixes |

The other drills were not run here: [performance.md](../docs/performance.md) has theirs.

## The stall

With two disks empty or old during a node's replacement, a region can be left with three sound voters and no leader. One of them knows that
the last step of the change is committed. Another does not, so it still wants a majority of the old five; and in the two cases where
we saw the logs' lengths, it had the longer log, so it would not vote for the first. Raft tells of commits only through a leader.
Vouching does not help. It has since been [cured](disk-recovery.md#losing-disks-while-a-node-is-replaced). At b192fb3:

    go run ./cmd/sim --replay 9530614028000438

The others are 9530614020001535, 9530614021001173, 9530614021001553, 9530614037000907 and 9530614052000401.

## What failed on the way

The check was started four times. Each fix to the product has its test in [bugs.md](bugs.md), and each change to a fault test its
reasons in [changed-tests.md](changed-tests.md).

| Run | Failures | Cause |
|---|---|---|
| Some 4,000 seeds, on one machine | 2 | **Product:** a handover that could no longer be signed held back all later statements |
| | 1 | **Product:** a newcomer did not offer to be vouched for |
| | 1 | Harness: it swamped the log with amendments in the calm |
| Soak of d273c99, stopped after four minutes | 3 | **Product:** a killed boot left the log's directory unsynced. In two, an entry was applied that a power cut would have left on no majority |
| | 9 | **Product:** the status said "caught up" a write too soon, so a third disk was lost, or no operator was called |
| | 3 | **Product:** a node behind its learner did not offer to be vouched for |
| | 5 | Harness: it took "fenced" for an id's last word |
| | 1 | The stall that is still open |
| Twenty storms of d273c99 | All 14 that ended before the rest were stopped | Drill: its ports lay where those machines number outgoing connections, and its new caps held back an errand's certificate |
| Soak of b88cee3, stopped after two minutes | 11 | All failed to recover. They were not diagnosed one by one; see below |
| Twenty storms of b88cee3 | 1, seed 984423219115 | Drill: a node found its planted damage after the supervisor had gone home |

A fix can change the story that a seed tells, so an old seed's passing proves little, and the regression tests are the evidence.
Of those eleven, nine pass at b192fb3. Seeds 8420593004000237 and 8420593055001470 end in the open stall.

## The twenty storms

Eight cores carried them: the drill used at most 1.8 and the nodes 5. The load's lateness is over three seconds at p99. We put that down
to payments queueing behind a region's thousand callers in the outages of about five seconds that the storm makes on purpose. These
runs say nothing about latency.

| Seed | Promises | Acknowledged | Unanswered | Faults | Longest gap, ms | Load lag p99, ms |
|---|---|---|---|---|---|---|
| 993174472502 | kept | 308948 | 7 | 162 | 5225 | 3466 |
| 121881952424 | kept | 300171 | 0 | 158 | 4930 | 3407 |
| 512015781529 | kept | 295593 | 28 | 154 | 5230 | 3388 |
| 752818400176 | kept | 301094 | 215 | 142 | 5166 | 3604 |
| 317862427392 | kept | 295686 | 0 | 142 | 5133 | 3370 |
| 593863334702 | kept | 300305 | 0 | 166 | 5023 | 3307 |
| 634110822281 | kept | 301081 | 0 | 167 | 5173 | 3427 |
| 170974011411 | kept | 296255 | 0 | 164 | 4969 | 3233 |
| 281472500991 | kept | 307522 | 4 | 161 | 5188 | 3296 |
| 770955774891 | kept | 307177 | 0 | 158 | 5256 | 3574 |
| 314628889900 | kept | 297818 | 0 | 147 | 5304 | 3561 |
| 976463066276 | kept | 308918 | 0 | 151 | 5187 | 3515 |
| 120658883881 | kept | 302866 | 0 | 146 | 5137 | 3780 |
| 570147791734 | kept | 299398 | 31 | 149 | 5038 | 3484 |
| 480657777681 | kept | 293794 | 0 | 160 | 5042 | 3329 |
| 552566666112 | kept | 308196 | 0 | 153 | 4867 | 3210 |
| 924129484606 | kept | 318466 | 0 | 170 | 5067 | 3445 |
| 290140228934 | kept | 292705 | 0 | 159 | 5113 | 3410 |
| 568692621635 | kept | 295634 | 0 | 170 | 5081 | 3572 |
| 423407870787 | kept | 302197 | 0 | 181 | 4976 | 3244 |
