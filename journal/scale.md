# What broke on separate machines

The figures and the set-up are in [scale-runs.md](scale-runs.md). Several faults of the product showed only here, and
it took five runs to bring the largest region's p99 under 300 ms. The test had faults of its own.

## A returning node unseated its leader

In the five-region rehearsal, killing a leader cost 30 ms, but starting it again twenty seconds later cost its
region 440 to 870 ms. In the region whose logs we read, the new leader had been voted out. The first guess was that
catching up simply fills a small machine's network. The counters said otherwise: the node had missed about 20 MB,
and received 131 MB.

Until a follower's place in the log is found, Raft answers each of its heartbeat replies with a whole batch. That
is harmless at ten heartbeats a second. But every read sends a heartbeat, so the leader read and sent the same
megabyte hundreds of times a second, and its other followers stopped hearing from it. Loopback had swallowed this.

Such replies now pass once a tick (f4f2b35). In the regression test a node that missed 200 entries had been sent
10,654. Dropping the repeated batches on their way out was the other choice, not built: it would still have read each
from the log. In the first run on 200 machines, 80 nodes came back under load, and none unseated a leader.

## Five disks flushed at once

With disks capped at 100 MiB/s, `steady` stalled for 376 ms once, 55 s in. Replicas write the same bytes, so all
five reach the 32 MiB that starts a flush at the same entry, and 32 MiB take 320 ms at that speed. A majority
hides one slow disk, and not five. Each node now picks its own moment (676c8f6). The cause was inferred from that
arithmetic, not traced. Two runs afterwards, on other machines, had no gap over 35 ms.

## The first run on 200 machines failed twice over

**The largest region missed its p99**, at 2.8 s, and 21,191 of its payments were never answered. Its nodes were not
full, and its longest gap was the 453 ms of the planned pause. The machine that made its load was: the host
withheld a third of that machine's processor time, and the drill itself sent 1.9 s late at p99. The second run offers
the same 10,000 a second from two other machines, on the same timetable.

**The checker failed the record**, with 47,491 breaches of P5 and a few of others. We had told it that nothing passed
between regions from second 40 on. The cut was ordered at second 30, and ten seconds seemed ample. The nodes' own
counters show 37 leaders still receiving between seconds 40 and 45, and none after. So the checker had caught us in a
false statement, from the clients' records alone. With the note
moved to second 46, the same checker passed the same record. Both verdicts are kept. The second run's note was taken from when the cut
was reported complete, and its counters agree.

## The second run missed too

We had blamed the load machine alone, and that was at best half of it. With its load on time, the largest region
still had a p99 of 1.3 s. Its leader's machine used 1.6 of two cores, 0.6 of that outside the node, and its fifth machine ran at half speed. When
the leader was frozen that slow node won the election, and gave up two seconds later. The region took twelve seconds to
work off the queue. There was no time for a third run, and repeating it until the machines were kind would have proved little.

Three machines vanished, unplanned, before their regions had been read back. Their regions went on answering, but the drill waits out a timeout for
each read that it aims at a silent node, and crawled until we made those addresses unreachable. It now passes over a node that has answered
nothing for five seconds, until that node is ready again.

## The third run missed, and shows where

By 84a149b a node spent less on each round, and a lagging follower sent its clients elsewhere. We expected that to be enough. It
was not: the largest region's p99 was 1.6 s, with its load on time. We had asked for 242 machines and were refused, so thirty small
regions ran on one machine each. The largest had five as before, with the same peers, load and timetable, and we took them as they came.

Replacing the frozen leader now cost it two bad seconds, where it had cost twelve. Three things remained.

**Settling was dear, and the pacing did not know it.** After the heal every second was bad, the five machines were full, and the log
went from some 110 entries a second to between 16 and 50. We profiled 15 s then, and 15 s of the split. Apply went from 0.12 of a core to 0.25, and
settling exports made up nearly all of the difference, at roughly 30 µs each. Four fifths of that were Pebble's point reads in `closeExport`:
the store read each row that it overwrote or deleted, to take it out of the digest. A flood, for which imports were tuned, settles
next to nothing. And though the ledger cuts outcomes into bites of about a thousand exports, the node weighed a control record as 16 imports
whatever it settled, and so packed up to eight bites into one entry for payments to wait behind.

**A queue feeds itself.** With thousands of orders waiting, clients dial more connections and crowd the shared ones. Handshakes and HTTP/2's
scheduler took 11% of the nodes' time after the heal, and next to none before.

**A returning node unseated its leader again**, once in 80 returns. It had missed 18 s of 10,000 a second. The followers chose another
leader 0.6 s after it found the old one, who heard of it 0.3 s later still, and the region needed eight seconds to recover. A window had just opened, and
there was a queue already. We take it that sending the backlog starved the leader's machine, but have no profile of that moment. No other region had an election that we did not cause.

The cut was made by each machine's own firewall, on its own clock, within 0.1 s of second 30. The links' counters show no byte received
from then until the first window. The largest region's series comes from checking its part alone, which breaks promises for want of the other 39 parts; the verdict is that on all forty.

A rehearsal lost three nodes to its power cuts for good, since we had copied their homes without syncing them.

## The fourth run: settling is cured, and catching up is not

The ledger now hands the store the old rows, which it already has (5f14720), and an outcome is weighed by what it settles (0685cd0).
The price of the first is that an export's row must encode again to the bytes that were stored; the tests' books panic if it does not.
On one busy machine neither change showed in `limbo`, and `BenchmarkCrossing`, whose rows are all in memory, went only from 19 and 22 µs to 14 and 17.

On 200 machines, in the same 15 s after the heal, an export cost roughly 6 µs in place of 30. The largest region settled its 185,000 in 12 s
where it had needed over 40, and had one bad second after the heal in place of forty, and none from a boat or a window. Handshakes stayed under
1%. These were other machines, a little kinder: during the split a node used 0.70 of a core where it had used 0.76. We did not try the two changes apart.

**Its p99 was 455 ms, which is still a miss.** One payment in a hundred is 3.6 s of the run. Judging by each second's figures, losing two leaders spent about 2 s, and
two nodes that caught up about 3 s: the first held payments for up to 1.8 s. A leader sends a backlog as fast as it is taken, and this
one has a quarter of a core to spare. In the second largest region a returning node again unseated the leader, once in 80 returns, for a gap of 0.7 s.

## The fifth and sixth runs

Twice we had explained a stall by the leader's lack of time, without a profile of the moment. Twenty machines and one profile found
[a buffer that was regrown under a lock](arrears.md). With that cured, arrears rationed, [cheaper requests](express.md) and quicker machines, the
largest region's p99 was 39 ms.

That run was easier than it should have been. Our script failed to restart the ten leaders that had lost power, and nothing in the verdict says so,
since four nodes are a sound region. We noticed only when a later run could not settle: a dead node's firewall had never been opened again, and its
machine now held a leader. The sixth run had all 80 returns, counted from the machines' own logs, and gave 37 ms. A seventh, with the released code on slower machines, gave 70.

So a leader that alone cannot reach the other regions keeps the lead, and its region's exports wait. A region has one terminal, and we left that.

## A flood that crawled

The last flood ran on five machines of which two had lost up to half of their time to their hosts. Under a fifth was in after
three minutes, where healthy ones had taken 56 s for all of it, at an earlier commit. The leader sent little more than
payments alone would need. The slowest follower was setting the pace: [Pacing imports](pacing.md) has the proof and the cure.

## Phones on slow machines

A phone is many small packets through a tunnel that uses the node's own cores. At 4,000 a second on two cores, the tunnel and kernel took 0.8
of a core and the host withheld 0.4, which left the node 0.75. Given four, it used 1.5 for the phones alone. So the collapse says little of real machines'
capacity, but it does show its shape: 750 a second were paid, where the same machines paid 1,500 when offered no more. We did not cure that.

Our first try made all of the load on one machine, which filled up with retries and sent two minutes late. It left 79% of its phones unpaid, and is not in the table.
We then suspected the load machine in the runs on four cores too. Sharing the load among four machines changed nothing.

The first flood after 100 million payments is not in the table either. A till reads back to midnight as it opens, and a drill's whole past is today's, so
5,000 tills set out to read ten million lines. They had not finished in five minutes, and gave up. Beside that reading, 3,600 phones a second and the flood, 4% of
phones went unpaid and the promise about reads broke 1,746 times. The drill now takes a till's day to be 300 lines at most. But very busy tills that all reopen at once could do the same, and no drill
covers that.

## A cold start waits for small reads

After a blackout the aged region took 39 s to recover, against an aim of 10. We repeated it and watched the disks. For seven seconds each node read some
600 MB at the cap, to open its store. Then four of the five made 2,400 to 4,100 reads a second, of 4 KiB each, for over twenty seconds, and wrote next to nothing.
We take those to be the log's replay: past 64 million payments each id costs [one read](ids.md), and the page cache that had hidden it was gone. One node had little to replay,
and sat idle until the others were done. With the cap on operations lifted, recovery took 10 to 13 s.

So an old region needs disks that do far more small reads a second than it makes payments. Any SSD does, but a rented volume may not. A node that was away for three minutes
took 44 s to be ready, probably for the same reason. That outage was our script's mistake: it started the node before the killed one had let go of its lock, so
the run's own `restart_s` means nothing. Another node, killed and started with a warm cache, was ready in 4.8 s.

Two cures were not built. Ids that are in the log being replayed could carry the verdict of their first lookup. Or the store could flush more often once lookups cost a read.

## The cold start again

The question, written before the run: a start now makes [far fewer reads](cold-start.md), but those were only counted. How long does a blackout cost at 100 million payments,
when each node has a disk of its own that gives 100 MiB/s and 4,000 operations a second? One machine has neither five such disks nor room for five ledgers of 16 GB.

Five machines of four cores took the 100 million in 699 s, and held 17 GB each. The last ten million went at 0.81 of the first's rate. Each node was then held to two cores, and the disks were capped.
Under 4,000 payments a second, all five were killed three times, lost their page caches, and were started four seconds later.

| Seconds from the start | First | Second | Third |
|---|---|---|---|
| Until three nodes were ready | 4.7 | 5.9 | 5.9 |
| Until all five were | 5.1 | 6.7 | 6.9 |
| Until each second's p99 was under 300 ms | 6 | 7 | 7 |

Every promise held, and the supply was exact. But **by the drills' rules this run does not count.** The load stops sending when some 20,000 payments wait, so 56,941 that fell due in the blackouts
were never sent, and each start met about half of its true backlog. The nodes also refused the place that we gave for their marks, and so kept none. They kept their unsynced writes, and no backup followed.

## Leaders hand over among equals

No silent leader kept its region waiting for more than 87 ms, and in the six runs of `market` and the plain `flood` no sound one was deposed for silence. Under phones that happened
once or twice a run on two cores, and never on four, except in the run with the tills' reading. Most needless elections are hand-overs: 12 in three minutes of one flood with phones, and 38 in the 24 minutes
of the aged fill, whose machines were all full. No gap in that flood was over 130 ms. Whether the next leader was ever any quicker, we did not measure.

## Costs that we looked for, and did not find

The courier was written with forty peers in mind, and its budgets held. A trading region's link carries about 20 kB/s
whether it has 4 peers or 39, and a node's processor and memory are as flat. What grows instead is the time that an
export is pending, from 1.2 s to 5.8 s, since peers share eight checkpoints a second. We left that: the payer has
an answer either way.

The drill's first figure for a quiet link, 17 kB/s, was wrong. It took the worst of forty regions over eight seconds,
just after trade stopped, while the last statements were still going round. `--rest` now waits them out.

## Phones on five machines again

The question, written before the run: on one machine the nodes share a memory bus and a loopback. Does `flood --phones` hold on five separate machines that leave each node two cores, now that a phone costs
about a quarter less, and does it hold when two of them fall silent? Earlier, 4,000 phones a second collapsed on two-core machines, whose tunnels took 0.8 of a core. So each node here has two cores of a four-core machine, and the load has an eight-core one.

It held with five nodes, and not with three: [the figures](scale-runs.md#the-flood-with-phones). The first try repeated an old mistake, and made all the load on one machine. That starved, 85 s late at p99, and left 15,242 unanswered.
The load was then shared among five.

With two nodes cut off, the three that were left kept up for 25 s with a long tail, and then fell behind for good. Their hosts were about three quarters busy in all, tunnels included. We did not profile them.
The likely cause is plain want of processor, followed by the retries that [make a stall feed itself](backlog.md).

The earlier runs, from when a phone cost 1.6 ms:

**No run with `--phones` kept its worst window under 300 ms, and on two cores 4,000 phones a second collapse.** No promise about money broke in any.
Times are in milliseconds. Cores are those that the node's process used, and then the whole machine with its tunnel and kernel.

| Machine | Phones/s | Commit | Unpaid | p50 | p99 | Worst window | Till's p99 | Drain, s | Cores | Elections |
|---|---|---|---|---|---|---|---|---|---|---|
| 2 cores | 4,000 | 18346c3 | **80%** | | | | | 218, the last 80 alone | 0.75, 1.55 | 2 |
| 2 cores | 1,500 | e2c19f5 | **0.4%** | 143 | 1,489 | | 522 | 292 | 0.85, 1.35 | 8 |
| 2 cores, others | 1,500 | 0273014 | 0 | 76 | 249 | **373** | 141 | 187 | 0.85, 1.35 | 13 |
| 2 cores | 1,000 | 87f2b0d | 0 | 81 | 231 | **352** | 125 | 190 | 1.0, 1.45 | 6 |
| 4 cores | 4,000 | 18346c3 | 0 | 75 | 324 | **418** | 186 | 120 | 2.05, 2.85 | 1 |
| 4 cores | 4,000 | e2c19f5 | 0 | 71 | 279 | **361** | 149 | 129 | 1.85, 2.55 | 0 |
| 4 cores, others | 4,000 | 0273014 | 0 | 70 | 276 | **429** | 136 | 150 | 1.95, 2.85 | 1 |
| 4 cores, after 100 million payments | 4,000 | 87f2b0d | 0 | 58 | 246 | **448** | 153 | 126 | 2.0, 3.0 | 0 |

The first two broke the promise about reads, 55,372 and 104 times, as scans were turned away. The rest kept every promise. Without a flood,
`steady --phones` on four cores had a p50 of 56 ms, a p99 of 134 and a worst window of 243. [Two more runs](scale.md#phones-on-slow-machines) left phones unpaid, with faults in the load itself.

## Two down, with a last resort

The question, written before the run: three nodes now [keep up on one machine](backlog.md#two-nodes-down-for-a-minute). They collapsed on separate, slower machines with real round trips,
where a dead node's packets vanish. Do they still? The set-up is that of the run above.

They no longer collapse, but **they still leave one phone in eleven unanswered.** Both runs are of b4cfb6a7, with no marks and no backup. The leader and a follower were cut off for a minute.

| The phones came from | Unanswered | Median, ms | The load's own lag at p99 | Drain, s |
|---|---|---|---|---|
| Four machines, as above | **453,901** of 661,573 | Never answered | **47 s** | 161 |
| Sixteen | **71,103** of 802,500 | 163 | 9 ms | 216 |

Both broke the promise about reads, and none about money. The supply was exact.

**In the first run the load itself gave way.** The machine that made 400 phones a second had a p99 of 0.9 s, and the three that made 1,200 got a quarter of theirs through. Dials to silent nodes probably used up
their 20,000 files. So the collapse above may have been partly the load's too, and these runs do not show what the last resort gains.

In the second, most seconds' median stayed under 400 ms. But each of the three nodes refused about 2,000 hedges a second, and had up to 7,700 dials waiting. Their processes got only 1.3 to 1.5 cores.
The tunnels may have had the rest, which we did not measure. Over 1% of phones went unanswered until 95 s after the two had returned, and most of the flood came in only after the load had ended.
Our first check of that run lacked the flood's record, since the unload had not finished, and so reported money from nowhere. With every record it did not.

## Old regions, long splits and two down

The questions, written before the runs. Do a member's wait, the drain and a node's memory stay as they are after a split of ninety days, and in a region of 100 million payments?
One machine has no room on disk for five such ledgers and a backup. And nobody now goes unanswered on one machine with two nodes down. Is that so on separate, slower machines, where one phone in eleven did?

**Memory stays the same. Nothing else does.** Each node had two cores of a four-core machine, with synced marks, and a backup followed. Sixteen machines made 4,000 phones a second. Each row is one run.
In every one the phones stopped before the flood was in, so the drains are too good. With phones paying, these machines imported only some 115,000 certificates a second.

| | Commit | Phones for, s | Unanswered | Median, ms | Worst window | Drain, s | Memory, MiB |
|---|---|---|---|---|---|---|---|
| A new region | 4fb11968 | 150 | 0 | 66 | 354 ms | 154 | 1,488 |
| Ninety days | 4fb11968 | 690 | 0 | 75 | **1.8 s** | 755 | 1,584 |
| 100 million payments | 4fb11968 | 150 | **15** | 91 | **5.3 s** | 168 | 1,560 |
| Two cut off for a minute | 4186a9cc | 170 | **41,111** of 650,023 | 147 | Never answered | 200 | |

The last two broke the promise about reads. The supply was exact in all four. We did not trace why ninety days and an old region are slower.
With two down, the load itself fell 19 s behind at p99, the tills' feeds were dropped 93,599 times, and the region was still slow a minute after the return.

Three mistakes were ours:

- A first run of the new region gave all 5,000 tills to a load machine of two cores. It fell 108 s behind, and 15,446 went unanswered. The tills then had eight.
- The first check of the last run lacked one machine's record, and so reported payments with no cause.
- With that record, one breach of P5 was left: a feed had a line 102 ms before its order was sent. We had allowed 100 ms between the load's clocks, and two feeds of the same lines put those two machines 109 ms apart. We did not check again with a wider allowance.
