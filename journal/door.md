# The door

> **Since this was written:** [one rule](yielding.md) has replaced its pacer.

A stall of ten seconds [outlasted itself](under-load.md), a besieged node [kept a payment for 13.6 s](outside-check.md#a-besieged-node-kept-a-payment-waiting-again), and a flood sometimes sank
a region. The [scheduler](scheduler.md) should have stopped all three. Each time the queue was somewhere that it could not see.

[The backlog](backlog.md) has since replaced the redials and the resets described here.

*Quiet* figures are from a 32-core AMD EPYC that ran nothing else, with two cores a node. The others are from a machine whose load average was 60 to 300. All had `--lines 0`.

## Why a stall feeds itself

1. **Dials multiply.** A phone that hears nothing dials other nodes, and a browser never cancels a dial. So 40,000 stalled phones leave four to six handshakes each.
2. **Most hide their age.** An accept queue holds 4,096. The phones' kernels send the rest again for seconds after the thaw, and they look new.
   We take this to be why neither last-in-first-out nor shedding by age gained anything.
3. **New phones join in.** Whoever waits behind those hedges too.
4. **The orders come later.** A handshake is a third of a phone's cost, and most of the rest falls due when she taps, four seconds on. A node that
   greets a backlog as fast as it can meets a second wave then.

The door answers the first three. It listens with sixteen queues, reads a dial's age and name from the kernel, resets the old ones, and treats hedges as one host.

*Quiet*, `steady --phones --scale 0.5 --rate 4000 --freeze 5 --stall 10s --for 32s`, one run each. All had the new wallet, but with a scan that gave up after six attempts, which resets soon use up.

| | Unanswered | `recovery_s` | Median of new payments 1, 3, 5 and 9 s after the thaw, ms |
|---|---|---|---|
| Hedges as one host, once their hello is parsed (2dcffea0) | 23,112 | 19.8 | 18,530, 16,420, 12,092, 6,920 |
| The door with one queue; redials in a class after reads, on half of the cores | 14,393 | 16.7 | 11,466, 7,580, 621, 157 |
| The same with sixteen queues | 10,536 | 14.3 | 1,577, 35, 37, 157 |
| **Sixteen queues; redials as one host** | 4,780 | 15.5 | 771, 36, 55, 131 |

**The target of three seconds was missed.** In the last row p99 was 84 to 309 ms from the third second to the seventh. Then came the second wave: 6,300 to 8,300 orders a second,
first dials were shed for seven seconds, and p99 was 7 s or more. Three of the four runs had an election or two. Each broke a promise; that its scans went unanswered would be enough, and we did not read the verdicts.

Both targets together need the region to make 4,000 new payments a second, and 56,000 stalled ones in about 13 s: over 8,000 a second, with none wasted. No admission can give that to a region that holds less.

### Keeping the stalled dials

For the second wave we built a backlog ("httpd: keep a stall's first dials, and let them in at the pace of whole payments"). It keeps each stalled first dial, oldest first, and lets one in
while handshakes have had under 30% of the cores, or once it is eight seconds old. Hedges get a ninth of its time.

It could be tried only with all five nodes on one core, and its share scaled to that. One run each:

| `recovery_s` / `stalled_answered_s` | 200 a second | 220 | 350 |
|---|---|---|---|
| Reset | | 4.8 / 13.6 | 13.4 / 22.4 |
| Kept | 0.4 / 16.3, held for ten seconds | 9.8 / 18.3 | 16.9 / 23.5 |
| Kept, and hedges pass by | | | 14.0 / 24.7 |

Stalled orders and tills come back as hedges, which the backlog holds up: 221 feeds were dropped against 39. It showed no gain, so **it was taken out.** That rig is a poor one, since
its queue forms in the kernel's scheduler. At full size the idea is untried.

## Past the peak

*Quiet*, `overload --phones --scale 0.5 --rate 5000 --for 27s`, one run each. The door had one queue, and the class after reads.

| | Goodput a second | Reads and payments answered | `recovery_s` | Unanswered afterwards |
|---|---|---|---|---|
| 2dcffea0 | 2,883 | 71%, 72% | 17.5 | 621 |
| The door | 4,112 | 73%, 73% | 13.6 | 1,770 |

Nine seconds of overload leave some 90,000 phones that go on trying, which is a backlog like a stall's. In the part of that run that was profiled, accepting and closing took three times as long as handshakes. To shed more cheaply
than that, phones must dial less. One thing is left to try: a standing queue keeps a dial for 100 ms, which is just when a wallet hedges, so half of that might save three dials a phone.

## The siege

We had the besieged node log its runnable goroutines. There were up to 2,178, so each step of a payment, and of consensus, waited for a lap of Go's run queue.
Tolls bound what an old connection can start. But a new one has a free allowance, and a handshake's turn passes straight to the next, ahead of that queue. So connections were let in however long it grew.

A handshake now begins its turn by yielding, as a toll does. The slowest payment in `check/run siege`, in seconds, on the busy machine:

| | Worst attack alone | All nine at once |
|---|---|---|
| Before the door, with the seed that had 13.6 s | 2.8, 3.5 | 9.4, 6.8 |
| The door, without yielding; fresh seeds | 4.2, 5.1 | 1.9, 4.0 |
| With yielding; a fresh seed | 1.1 | 1.1 |
| **As it stands,** with the first row's seed, and in turn with it | 0.7, 0.7 | 1.1, 0.4 |

A siege beside a flood was not run.

We could see no cost. On three crowded cores `make cost OF=Payment/phone` gave 2.8 to 4.2 ms before the door and 2.6 to 5.4 with it, in six runs each. That is too noisy to show a few percent.

## Imports by the members' wait

The pacer kept a fifth of the cores idle, and never went under 50 entries a second. It read only the process's own clock. So on a host that withheld time the cores seemed idle while members waited,
and with two nodes down the floor took time that the other three did not have.

Headroom is now 12%, and grows with the members' mean wait for a turn, to all of the cores at 20 ms. The floor of 50 holds against a few followers, and for a node whose cores are full while no member waits, as under
strangers' reads. Otherwise it is 10. A node that has sent its members elsewhere for being slow sets no limit. The messages between nodes are unchanged.

These numbers come from reasoning and the tests' model of a region. **What the change gains by itself was not measured.** With it and much else, *quiet*, one run each:
`flood --phones --scale 0.3 --rate 4000` drained in 31.5 s, with 137 ms in the worst window. At `--scale 0.2` with `--down 2 --down-for 20s`, p99 was 8 s and **614 went unanswered**. That was not traced.
The three nodes were at 1.65 cores. Two phones in five then come in as redials, which a node that is short of time sheds first, and which it cannot tell from needless hedges.

[Lulls](lulls.md) stay. Half of a phone's garbage is made inside `crypto/tls`, so collections remain, and we had no run to show that the pacer now answers them in time.
