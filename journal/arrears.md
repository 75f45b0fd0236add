# A node that comes back

> **Since this was written:** a snapshot is [pulled from a follower](repair.md).

A follower's *arrears* are the entries that it missed while it was away. On [200 machines](scale.md#the-fourth-run-settling-is-cured-and-catching-up-is-not)
sending them held the largest region's payments for up to 1.8 s, and twice cost a leader its office. That alone kept the region's p99 over 300 ms.

Everything here was measured on four regions of five 2-core virtual machines, trading for 95 s. In each, the leader is killed for 20 s,
the next is frozen for 10 s, and then one node is killed for 15 s. Builds were moved from region to region between runs. A figure is one region's
p99 in milliseconds, and the checker passed every run. Replacing the frozen leader takes 450 ms, which is half of the slowest hundredth, so
any second stall shows at once.

## It was not the sending

We had assumed that a nearly full leader had no time to send 35 MB, and set out to pace it. A profile of those three seconds, less one of
three calm ones, said otherwise. The leader spent 0.35 s in `growslice`, **holding the lock that every step of consensus needs.**
Each peer's messages were appended to one buffer. It was regrown a quarter at a time to four megabytes, in memory never touched before,
and then thrown away for being large. No heartbeat can leave while that lock is held, which probably explains the lost offices too. On one machine we had never seen it.

Messages now wait in pages, which are reused, so that a long queue is never copied (51d6d7f).

| | 10,000 payments a second | 16,000 |
|---|---|---|
| As it was | 208, 406, 378, 335 | 343, 90, 81 |
| Buffers that are kept, or pages | 36, 36 | 65, 70, 104, 46 |
| Arrears rationed to four times the live log, with the old buffer or the new | 48, 151, 251, 54 | 85, 155, 72, 54, 172 |

Either change cures it. The four rationed runs over 150 ms each had a stall of about half a second while no node was catching up. In the two that
we looked into, the leader had time to spare, but had stopped hearing its followers, and TCP was resending: we take that for the network.
A ration costs something, since a node took 7 s to be current in place of 2. So far pages alone had won.

## On a thin network it is the sending

Then each machine's network was capped at 100 Mbit/s, with 6,000 payments a second, which fill about half of the leader's.

| | p99 | A node that missed 20 s is current after |
|---|---|---|
| Pages alone | 3,569, 3,619, 4,228, and one with over 1% unanswered | 4 to 9 s |
| Four times the live log, and no limit once a commit is 50 ms overdue | 113, 2,953, 3,294, and one likewise | 7 s |
| Four times, and no limit after 450 ms | 125, 128 | 7 s |
| Three times | 85, 88, 99, 3,652 | 10 s |
| Twice | 81, 96, 120, 126 | 20 s |
| One and a half times | 2,733, 3,028 | 40 s |
| **Three times, and a piece more after each quick round** | 96, 104 | 5 s, and 1 s with no cap |

Unrationed, arrears fill the wire, answers come late, clients try other nodes, and their repeats keep the wire full for twenty seconds more.

Our first ration did the same. A region may be waiting for the very follower that is behind, so it was lifted when commits stalled. But on a
full wire arrears *cause* stalls. It is now lifted when the current nodes are no quorum, which is the question that we had meant to ask.
A second reader found two ways in which the version in between could [stall for good](bugs.md).

Too small a ration fails differently. At one and a half, two nodes were still behind when the third fault came, and the region stood for 2.8 s.

Three times still left an emptied node 40 s behind on a network with plenty to spare, where it had needed 5. So a round that commits within
5 ms now earns another 128 KiB (02d87d7). A queue anywhere lengthens the rounds and stops that by itself.

A follower that has 32 entries yet to *receive* says "busy" at once. It used to wait half a second to see, which was short enough only while
catching up was quick.

## What is left

- The 3,652 above began with a stall of the leader's network, while a node was frozen and none was catching up. On a wire that is half full
  already, the clients' repeats took twenty seconds to die down. They have [since been limited](repeats.md).
- A snapshot has its own fixed limit of 100 MiB/s, and was not tried on the thin network.
- A follower could send the arrears, since a majority hides a slow one. That needs a second protocol beside raft, and was not built.
