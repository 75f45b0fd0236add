# The whole network, from phones

**No run lost or doubled money, and the supply was exact in all. None of the three targets was met.** The machines explain much of that, but not all.
The result files are in [scale/](scale), and [the drills' page](../internal/lab/drill/README.md#on-many-machines) has the commands. A model made these runs.
Each commit below is the nodes'. The drill also had the changes that came with this entry.

## The questions

These were written before any run. One machine cannot answer them: it holds 200 nodes only at a few hundred phones a second, has no room for five old ledgers, and is full with a thousand idle nodes.

1. Do 40 regions on 200 nodes take 60,000 payments a second from phones, through a split, failed leaders, boats and windows, with every region's worst ten seconds under 300 ms and the supply exact? The largest region may have four cores a node.
2. Does one old region keep the main job's promise on five separate machines, in the flood with phones, while two nodes lose power?
3. Do 200 regions on thin, lossy links credit a payee within 10 s at p99, and sum to the supply, with their data on disks?

After the first runs, and before the second, each had a narrower question left.

1. With the load on time and the largest region's packets within what these machines carry, which takes half the rate, is every region under 300 ms?
2. Does the old region hold when its nodes have their two cores to themselves? Does it with four?
3. What are the credits when the capital's host is quiet?

## The machines

They are virtual, on shared hosts, and differ by up to a factor of two. A round trip takes 2 ms, through a tunnel that runs on the machine's own cores, with packets of up to 60,000 bytes.
The tunnel has one thread, which was full at about 2,000 phones a second. Hosts withheld an eighth of the nodes' time on average, and up to half of some machines'.
The first touch of fresh memory took 2.6 s for each GiB. Every node synced a mark, and every region had its backup follower. Each figure is from one run.

## Forty regions

The [regions](scale/regions.txt) and the mix of payments are those of [the earlier runs](scale-runs.md#the-whole-network). Each node had a machine, and two of its cores, or four in the largest region.
The smaller regions' machines had only those two, for the tunnel as well. Links between five groups of regions had 600 ms, 2 Mbit/s and 1% loss. Some fifty machines of eight cores played the phones and 30,000 tills.

| Second | What happens |
|---|---|
| 10 | Every link is cut |
| 15–30 | Each region's leader is killed, for 20 s |
| 40, 60 | Each region loads a drive. Every harbour gets half of them once, a quarter twice, and a quarter never |
| 62–77 | Each leader is frozen for 10 s |
| 85, 100, 115 | Three windows, in each of which a region reaches four others |
| 100–115 | One more node of each region is killed, for 15 s |
| 130 | Every link is up. The load ends at 150 |

| | [First](scale/phones-1.json), 68409d96 | [Second](scale/phones-2.json), b96cbdbb |
|---|---|---|
| Phones a second | 60,000 | 30,000 |
| Acknowledged | 7,842,598 | 4,608,121 |
| Unanswered | **1,394,431** | **2,490** |
| `supply_difference`; exports both or neither | 0; 0 | 0; 0 |
| Broken promises | **Reads**, and so P9 | **Reads**, and so P9 |
| Regions under 300 ms in their worst ten seconds | [**6**](scale/phones-1-regions.csv) | [**13**](scale/phones-2-regions.csv) |
| The largest region's worst ten seconds | **Never answered** | **1,253 ms** |
| Payments that the load sent over 100 ms late | **22%** | **1.1%** |

**Both runs were `load_starved`, so by the drills' rules neither gives a figure, and the question is still open.** A region's result followed its load's own lateness, and that followed what the host withheld from the load's machine.
In the second run one share of a region had a worst window of 227 ms and another, on a different machine, 581. Two shares of another region had 512 ms and 19 s.

| The load's own lag at p99 | Regions, first run | Their worst windows | Regions, second run | Their worst windows |
|---|---|---|---|---|
| Under 7 ms | 6 | 186 to 340 ms | 10 | 185 to 268 ms |
| 7 to 30 ms | 10 | 241 to 605 ms | 14 | 192 to 1,253 ms |
| 30 to 100 ms | 4 | 485 ms to 2.1 s | 11 | 531 ms to 4.5 s |
| More | 20 | 1.9 s or more | 5 | 1.5 s or more |

So regions of up to 1,400 phones a second can pass through every fault in under 300 ms, where a frozen leader once cost 450. No larger region had its load on time, so nothing shows that those can.
Lateness is also an effect: a slow region makes its phones hedge, which fills their machine.

**The largest region cannot be tried at full rate on these machines.** It paid 9,800 a second until its leader was killed, with 3.2 of four cores busy in each node, and half of that in handshakes.
Then the four tunnels that were left filled and dropped a tenth of their packets. It paid about 2,500 a second, with its nodes half idle.

Two faults of the first run were ours. Followers shared the load's machines, so eight starved regions could not load a drive, and our boats waited for those until the load had ended.
In the second, all 80 drives were loaded, but the first voyage took until second 72 to 153 to unload, and the second outlasted the load. We did not trace that. Sixteen unloads shared each machine.

## An old region, with two down

Each node had two cores of a machine of eight, and 4,000 phones a second came from eleven or thirteen others. The page cache was emptied as the drives came.
Eighteen seconds later the leader and a follower fell silent, lost the unsynced writes of their logs and marks, and started a minute after. Their stores kept theirs, since the disk that can drop writes was too small for them.

| | [First](scale/old-two-down-1.json), 93a40cb4 | [Second](scale/old-two-down-2.json), b96cbdbb |
|---|---|---|
| Payments before the flood | 50 million, 9.6 GB | 20 million, 4.1 GB |
| Unanswered | **180,316** of 1,169,602 | **11,996** of 1,009,594 |
| Worst ten seconds | **[Never answered](scale/old-two-down-1-seconds.csv)** | **[Never answered](scale/old-two-down-2-seconds.csv)** |
| Drain | **305 s**, the last 16 with few phones | **274 s**, the last 26 with few phones |
| Broken promises; `supply_difference` | **Reads**; 0 | **Reads**; 0 |
| The load's lag at p99 | 17 ms | 35 ms |

**The answer is no.** On these machines the phones alone took 1.2 of each node's two cores, so three nodes have too little.

**In the first run our own pinning took nearly a third of each node.** We gave it the last two cores, where the machines also take their network's interrupts, and a full node got 1.4.
That may explain the 1.3 to 1.5 cores of [an earlier run](scale.md#two-down-with-a-last-resort). The region was still failing 65 s after both nodes were ready again. We then moved the nodes to other cores, and in 25 s it had recovered.

In the second, the three that were left got 1.4 to 1.8 cores, and paid 3,500 to 4,000 a second. One machine lost half of its time to its host, and so did the one that we put in its place during the fill.
We chose that node as the follower to lose power, which flatters the result. It had caught up only just before, and did not again until the load was ending.

Forty seconds after the two had started, we let every node use four cores, and then cut the leader's power and that follower's again. A node counts its cores as it starts, so the three still used under two.
But they no longer waited behind the machine's other work, and **nobody went unanswered in that minute.** So a restart with four cores is still untried, and the second drain is not that of two cores.

| In the second run, the median second's | p50 | p99 | Seconds in which somebody went unanswered |
|---|---|---|---|
| Before the first cut | 75 ms | 242 ms | 0 of 17 |
| Two down, held to two cores | 431 ms | **Never answered** | **61** of 64 |
| Two down, free among four | 169 ms | **625 ms** | 0 of 64 |

In both runs imports went on at 80,000 to 95,000 a second while members went unanswered. That is the trickle that [the open bug](bugs/two-silent-nodes-on-a-busy-host-keep-members-waiting.md) names.

We began a fill of 100 million and gave it up. With phones half of its payments are sales, whose lookups took a quarter of apply, and it ran at 66,000 to 93,000 a second. So no run here passed the 64 million after which an id costs a read.

## Two hundred regions

`network --regions 200` ran at its full size, 3,000 payments a second among 1.8 million accounts, with real TCP through each region's dish. The capital's five nodes shared one machine of eight cores, and twenty more had ten regions each.
The machines' kernel cannot delay packets, and their network can only between eight sites. So each machine now plays its own dishes, in `drill sky`.

| | [First](scale/regions-200-1.json), 68409d96 | [Second](scale/regions-200-2.json), 93040c8d, with a fifth of the accounts |
|---|---|---|
| Broken promises; `supply_difference` | None; 0 | **Reads**, 1,096 times; 0 |
| Payments that the load never sent | 0 | **6,298** |
| The load's lag at p99 | 166 ms | **8.3 s** |
| Credits timed | 3,774 | 4,076 |
| Median, p90 and `credit_p99_s` | 3.6, 14.2 and **42.8 s** | 6.8, 15.1 and **27.3 s** |
| `settle_s`, after a split of 20 s | 166 | 192 |
| The highest `sky_late_share` | 0.002 | 0.083 |

In the first run 607 credits took over 10 s, and 567 of those came from the capital or went to it. Its host withheld three cores of eight, and its leader [handed over](slow-leaders.md) twice in the minute.
**Each change of leader ends all of a region's links, and the capital took some 20 s to open its 199 again.** A hand-over does not weigh that.

In the second we gave the capital the quietest machine, and it kept its leader. But other hosts withheld up to half of their time, and **the load was starved, so its figures do not count.**
The unanswered reads that the checker lists were the capital's. We did not trace them, or the slow settling of both runs. Credits to or from a thin terminal missed 10 s 102 times in the first run, and 173 in the second: over 1% by themselves.

Two more starts made no payment, since we had left too little time to open the accounts.

## On one machine

Eight busy threads ran `drill network --phones`, with 200 nodes. Only the last of five runs reached its check.

| Phones a second | What happened |
|---|---|
| 1,000 | The machine was full, and leaders fell over each other. We stopped it |
| 150 | The drill stopped the forty loads in turn, and waited for each one's members. Our time limit ended it. It now stops them together |
| 150, with that fix, twice | The drill ran out of its 20,000 files, and never settled. Half were proxies within regions, which this scenario never cuts. It now leaves those out |
| 150, with both fixes | Every promise held, and the supply was exact. The machine was crowded, so its worst window of 4.3 s says little |

The scripts for many machines were first tried in network namespaces, with 3 regions, 1 and 12, and kept every promise. Those 12 stood in for a local run of `network --regions`.

## What was not done

No product code changed for these runs. These remain:

- Let a new leader take over its region's links more cheaply, or let a region with many links hand over less readily.
- Have imports yield further while members go unanswered.
- Give the load machines that nobody shares, and the nodes real network cards. Until then 60,000 phones a second are neither shown nor refuted.
