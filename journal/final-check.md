# The final check

## Before 0.2.0

**The soak and the fuzzers found nothing. The planted bugs found tests that had gone soft.** The machine was crowded, so each run did little for its time.

| Run | Commit | Result |
|---|---|---|
| `make fuzz EACH=10s` | 7958721a | All 26 passed. Four tried fewer than 1,000 inputs, and the others 7,000 to 432,000 |
| `sim --for 4m`, at idle priority | 7958721a | 167 seeds from 2636665336000000 passed, and none failed |
| `sim --for 18m`, since that was so few | 95be0273 | 2,226 from 1585555456000000 passed, and none failed |
| `sim --for 6m` | f10724d5 | 1,186 from 3619337397000000 passed, and none failed |
| A region that signs anything, for 2 minutes | 7958721a | 10 seeds from 1799428598 passed |
| Thieves with valid keys, for 2 minutes | 7958721a | 71 stories passed |
| `make mutants`, six at a time | 7958721a | Of 551 hunts, 532 caught their bug at once and two when repeated. Five survived, and eleven were stopped unfinished |
| `make check`, on eight cores | 7958721a | It broke 13, 14, 26, 43, 47 and 62, as the known bugs and limits do. **It also broke 15:** p99 was 1.2 s in the flood (seed 751687286), while other tests had the same cores |
| `make test`, beside the hunt | ef84155a | Three of 2,624 tests failed, all in `courier/drive`, which took 205 s and not its usual 45. They assume that no outcome is unknown and no parcel is sent twice. They pass on quiet cores, and were not changed |

| Survivor | Why | Then |
|---|---|---|
| `sweep-does-not-wait` | The audit's test caught it, but the oracle of losses had [learnt to excuse it](changed-tests.md#the-changes-before-020-read-by-someone-else) | The excuse is narrower, and it is caught. 800 fresh stories of each family still pass, and 4,000 more of four |
| `refund-signed-afresh` | The till had not yet heard of the restore. So it signed for the old generation, and then called that order off, with or without the bug | A second story waits until it has heard, and catches it |
| `purse-keeps-every-key` | The adversary no longer makes a row dear. By reading, at level 2 a purse takes no key that its deed lacks | It was the same change as `purse-keys-without-end`, which the store's test catches at level 1. The duplicate is removed |
| `kept-freeze-passes-for-known` | With the bug the freeze is no longer forgotten, but only doubted, and the story still ended well | A new test demands that it is not doubted, and catches it |
| `follower-prunes-needed-log` | Its few simulated stories no longer show it. We did not trace why | A direct test of pruning catches it |

The hunt also showed that [`killed.txtar` failed with no bug planted](changed-tests.md#the-changes-before-020-read-by-someone-else). Two hunts failed to link because we were trimming Go's cache beside them, and passed when repeated.

No patch had drifted. Only four match more than one place, and each takes the right one.

## With volumes, the id index and pulled copies

**Eleven runs, from 844ebb8 to 3f89d6f, gave no wrong answer:** 967,000 orders and 296 faults. The client, which is not kept here, is by someone who wrote
none of the code. It speaks plain HTTPS to one region of five processes, one attempt at a time, and records all that it sends and gets back.

- **The load** is payments by all three routes, payrolls, orders that a till and a phone send at once, ids of every style, retries and reuses of old ones,
  strangers' keys, balances, receipts, pages of history, `/feed` and `/live`. At the end every order is sent again, and every history is read from every node.
- **The faults** are kills, pauses, a leader cut off, empty and old disks, kills during a copy, blackouts, rot in volumes and id files, and deleted volumes.
  A volume closes at 24 to 96 KiB. In four runs the id index was built smaller, since at its real size it merges almost nothing before half a million ids.
- **The record is held to 31 rules.** They cover P1, P2, P5 and P7 to P10, the four answers, history, both feeds, what a till may learn, healing unaided, and the deep audit.
- **It can fail.** The planted bugs `ids-lost-at-restart` and `gap-in-feed` broke 21 rules and 3.

| Found | Then |
|---|---|
| A node that lacked a volume did not name it, as the API's guide says that it does | Mended meanwhile, in 9f09f94. Later runs saw it named |
| A node that was killed and had lost a recently closed volume set its whole store aside, and copied another | It costs time only, and was left |
| Five more runs failed by the client's own mistakes. One took "the balance is too small" for a balance. Four replaced or deleted a file under a running node, which rightly stopped | The first rule now forbids any digit. The node is killed first, and those two seeds were run again |

It has one region, so it says nothing of P3, P4 or P6, and it drops no unsynced writes. It ran at idle priority on a busy machine, so it says nothing of speed.
The [changed tests](changed-tests.md#volumes-the-id-index-pulled-copies-and-the-failure-detector-checked) were checked too, and one storm's failure traced.

## At 593048e and just after

**No money was lost or doubled on real nodes. The simulation found one true defect, now fixed, and three of its seeds still failed.** They pass now.

| Run | Commit | Result |
|---|---|---|
| `drill storm`, 12 seeds | 593048e | Each kept every promise. They installed some fifty snapshots each |
| The outside check of 29 promises, 3 seeds | 593048e | Two kept all. In seed 3727600790 two paused nodes died, and it kept the other 28 |
| Planted bugs, but for the five of the pages | 593048e | 185 of 185 caught |
| Simulation | 593048e | 7,540 seeds passed, and none failed |
| Simulation, with a stricter judge of purses' debts | 593048e | 15,748 passed, and 4 failed |
| Simulation | 072c5ac | 27,401 passed, 1 failed, and 1 did not end |

The two paused nodes died in the same instant, at about the time when the shell that had started the check ended. That shell kills stopped processes
when it ends, as we then showed with `sleep`.

Three of the failures are mended. In seeds 35387863000321 and 35387863001682, corrections gave the treasury what had been paid to a forgotten purse, if that
purse had done nothing abroad but go home. In 35387863001275 the simulated operator, unlike the real command, overlooked a foreign store beside a rotten log.

These still failed, with `go run ./cmd/sim --replay SEED` at 072c5ac:

| Seed | What happens | What we know |
|---|---|---|
| 3775094618000471 | It does not end, and reached 7 GB | It is busy with raft messages, just after stray spares stood in, on a network that repeats 15% of messages. We have not found the loop |
| 2093526229000379 | A region does not recover | In overlapping replacements a living leaver lost its vote and a dead one kept it. Two more disks were then lost, which left two of five voters. By reading, that is more than is promised, but the leaver was the wrong one |
| 1319568013000026 | Keys that were merely rotated mint one unit | By reading, no statement by the new keys had reached the victim, which is a limit that the threat model states. We have not traced it |

The first two were defects of consensus, and have since been [traced and mended](last-seeds.md). In the third the reading was right,
and the simulation [demanded more than can be given](last-hindrances.md#keys-that-were-merely-rotated).

At 8e0ef38 the first two pass, and so did 2,174 fresh seeds from 1004552625000000 and 1,640 from 3502832481500000, with none failing.
Whoever mended consensus ran those.

## The promises under load, again

Made by someone who wrote none of the product, after the defects of its reviews were closed. Commits were still arriving, so it must be
repeated after the last. **No money was lost or doubled. One sentence of the API's document was false, and one storm failed for want of disk.**

| Run | Commit | Seeds | Result |
|---|---|---|---|
| `drill storm` | 4e881af | 445701512449 | Kept every promise |
| | 4e881af | 611543504661 | **Failed** its audit: see below. Every other line was kept |
| | dbdd425 | 322928003380 920141446565 589788602551 | Kept every promise |
| | 8fcf3ae | 138473283206 | Broke none, but was starved and is not counted |
| `drill limbo`, `market` | 4e881af | 751310047995, 323308620823 | Kept every promise that they try |
| `drill network --scale 0.1 --rate 500 --for 48s` | 4e881af | 585473050075 | The same |
| The third client | dbdd425 | 2289893708 2128460165 512023586 912482293 1437995484 3619012240 3208003251 1051420256 2636845728 2298819875 2668094366 | Kept every promise |
| | 8fcf3ae | 1916731111 489609057 2374451223 1169192463 | Kept every promise |

The machine was overloaded and short of disk, so all nodes kept their data in memory, where a sync costs nothing. These runs say nothing of latency or of syncs.

**What the drills' checker cannot judge.** It is given no foreign disk, rehearsal's machine, stale mark, deleted file, exhausted budget, stolen key or restore,
and no batch among faults. It judges attacks only in `flood --hostile`, which was not run here.

**The third client** was written from the documents and the layouts of the answers. It shares no code with this repository, and is not kept in it.
It loads two regions for over a minute with single orders and batches, cancels, purses, forgeries, and orders that race the adding and revoking
of their keys. Meanwhile each region meets the first five of those faults, and clocks that are 400 days fast or in 1970. One rotates its keys in a split.
Then a thief's copies of the other trade in its name until the cure, and the corrections are booked. At the end every refused order is sent again, with
its payer now rich, and every history is read from all five nodes. The fifteen runs judged 1,262,044 orders and 271,790 reads. Of the orders, 1,340
were told "not now" with an earlier attempt out, and were applied. The first run had no purses.

It was shown fifteen planted bugs in eight runs, and each run failed. Six named a promise that their bugs break, and in two the region
stopped before the record could be judged. Bugs that shared a run were not tried alone.

**What failed.**

- [api.md](../docs/api.md) said of `over_budget` that every node says the same. With seed 1912313647, a node that had just been paused let an order
  through, since a node judges budgets by what it has applied. Pausing a follower on purpose shows it again. The order is charged all the same, and to
  catch up before every order would slow all payments, so the documents were changed. The client now lets each node pass one order, and then demands the wait.
  The node has [since been mended](last-hindrances.md#a-node-that-is-behind), and the sentence restored.
- In the failed storm the machine's disk was full, and `audit --deep` could not write its backup to `TMPDIR`. It said so. That seed was not run again.
- The client had three errors of its own, in two trials with seed 3855103077 that are not counted. It measured a budget in bytes sent and not bytes kept,
  restored spares within reach of the living region, which is refused, and left one promise out of its tally.
- In one run with planted bugs no node ever answered, and its logs were not kept. Two runs may have chosen the same addresses, which they no longer can.

**Not covered under load:** the restore of a whole region, `vouch`, `dismiss`, a region's budget for cargo, another network's disk, relays, a thief who signs
what no real node would, a forked charter, and the pages. Only tests, the simulation and the signing adversary judge those.

## After the last fix

Made at 46e767c, from a clean checkout, by someone who wrote none of the product. Since the check before it, [signing and relaying](unsettled.md), the
client's repeats and the writing of tables had changed. **No promise was broken, and nothing was rerun.**

| Command | Result |
|---|---|
| `drill storm --json --no-pin`, 22 fresh seeds, 8 cores each | **All kept every promise**, and none was left untried or starved. 6,728,777 payments acknowledged among 3,737 faults |
| `sim --first N`, 52 ranges from 8948303024000000, a million apart, and one from 1909011900000000 | **127,399 passed and none failed** |
| [The second client](#before-the-first-release), 5 runs | All kept their promises. 5,036,996 payments acknowledged among 298 faults |
| `drill network --scale 0.1 --rate 2000 --for 48s --no-pin`, 8 runs on 16 cores | All settled and kept every promise. Four were stalled on purpose: see below |
| `drill flood --failover`, `limbo`, `market`, `ebb` and `aged`, once each at full size | All kept every promise |
| `drill storm --scale 0.1 --seed 427516738720`, of nodes built with `-race` | Kept every promise, and no race was reported |
| `go test ./internal/consensus -run 'Random\|ThreeSound\|AnyStep' -first 9730706006000000 -seeds 3000` | Passed |
| `go test ./internal/ledger -run Interleaving -v -long-search` | Passed. The largest case has 15,441,000 states |
| `make mutants` | All 39 planted bugs were caught, each by every test that it names: 61 hunts |
| `make fuzz EACH=20s WORKERS=8` | 23 fuzzers, 19.8 million inputs, no finding. The three slowest tried only 7,362, 12,791 and 30,447 |

All but the 52 ranges shared one busy machine of 32 cores, so these runs say nothing about latency. The storms left 1,735 payments unsent, at most 525 in one, and all that
they sent were answered. One, 964413439017, repeated its audit, as it may when a node stops and cuts its backup short. Their seeds:

    124243175261 163926352326 983700634322 968325708440 707648570229 333029622908 161047097068 989840420872 706444946590
    775216903757 995255925944 683037129711 637715008353 256579728551 940057780967 123692443733 964413439017 514224790420
    547543035860 723843189721 773775031231 615170763477

**The whole network.** Four runs were left alone, and the first of them had the seed that once failed to settle. In the other four, 100 busy loops took the same cores for ten
seconds, from three seconds into the last window. The drill reports those as starved, which was the point.

| Seed | Stalled | Longest gap in a region's answers | Settled after the load stopped |
|---|---|---|---|
| 826289413903, 311504902212, 330360339778, 750968157209 | No | 0.6 to 2.1 s | 0.7 to 4.4 s |
| 195189214054, 578027453433, 532868465956 | Yes | 14 to 21 s | 1.3 to 3.9 s |
| 481383484574 | Yes | **39 s** | **30 s** |

That last run was slow for over a minute after a stall of ten seconds. Every payment was answered in the end, with a p99.9 of 46 s. We had not kept its logs, and
do not know why. Two more stalled runs were made to find out, the first two in the middle row, and it did not recur. In both the drill reached its limit of 20,000
descriptors just after the stall, and its proxies need those to connect anything. That may be the cause.
Three more with that very seed, made for logs, had gaps of 10 to 13 s, and reached the limit too. In the one that we looked into, over 100 threads were waiting for the 16 cores even before the stall.

**Found by reading,** before the runs. Each could cost only time, and each is mended.

| What | Then |
|---|---|
| Calls for signatures that outlive their caller had no bound. With two followers silent and certificates in demand, a test held 5,859 descriptors, against 164 before | At most 32 do (e775d5e) |
| A leader's minute without a signature went by the wall clock, and went on counting after it had lost the lead | It is steady, and starts afresh (e775d5e) |
| In the Go client one repeated batch held back every lone payment's repeat to that node | They are counted apart (e0db796) |

The list of promises was drawn up again from the documents. It gained seven rows, each of which already had a test, and every test that it names exists.
No test had been relaxed: see [changed-tests.md](changed-tests.md#everything-since-8018991-checked).

**Not checked.** `steady`, `peak` and `overload` were not run here: [performance.md](../docs/performance.md) has theirs. No record of clients judges the handover by a
leader that gets nothing signed, since no drill makes that fault. Only tests do. The pacing of tables met killed processes, but no power cut and no slow disk.

## Repeated at e242481

The check below found one bug, and e242481 mends it. Repeated there, nothing failed: 22 storms with 6,683,717 payments acknowledged, 137,668 seeds from 3356813000000000,
three runs of the second client, the long search, the 39 planted bugs, and five seconds of each fuzzer. It left out `drill network`, which then [failed to settle once](unsettled.md).

The crash came once in some 290,000 seeds, so those seeds say little about it. The evidence is `store.TestAnOpeningThatFailsLeavesNoCompactionRunning`,
which panics without the cure, and the loop over a damaged store, which had crashed at about its 41st opening and now survived over 800.

## Before the first release

Made at 02d87d7, from a clean checkout, by someone who wrote none of the product. No record showed a broken promise, but **one run of the
simulation crashed**, on a bug in the product: see below. Nothing was rerun.

| Command | Result |
|---|---|
| `drill storm --json --no-pin`, 34 fresh seeds, 8 cores each | **All kept every promise**, and none was left untried. 10,386,834 payments acknowledged among 7,137 faults |
| `sim --for`, in 199 fresh ranges | **286,108 passed and none failed**. A 200th process crashed after twelve minutes, and its seeds are not counted |
| A second client and checker, below: 10 runs, and one of nodes built with `-race` | All kept P1, P2, P5 and P7 to P10, and no race was reported |
| `go test ./internal/consensus -run 'Random\|ThreeSound\|AnyStep' -first 3307517830000000 -seeds 3000` | Passed |
| `go test ./internal/ledger -run Interleaving -v -long-search` | Passed. The largest case has 15,441,000 states |
| `make mutants` | All 39 planted bugs were caught, each by every test that it names: 61 hunts |
| `make fuzz EACH=20s WORKERS=8` | 23 fuzzers, 18 million inputs, no finding. The three slowest tried only 3,368, 3,578 and 12,887 |

No storm was starved, and none repeated its audit. They left 1,911 payments unsent, at most 569 in one, and all that they sent were answered.
The first twenty ran two at a time on one busy machine of 32 cores, and the rest on a machine each. The storms' seeds:

    102789056666 147380045921 195639112403 219739643604 24540726103 251926382453 258004627263 29581554479 344021601963
    393470991754 424533720034 481435350039 553761785493 61254799595 639989900063 752211579180 836055308098 92749999898
    939884326974 990489550270 77035342925 798761591365 661084391208 762889684698 33308848243 926949535994 577602050941
    690837714880 464678721845 740653582299 399740999976 595680762219 314315318060 49864645203

**The crash** was a division by zero in Pebble's cache of files, reached from a compaction. Its seed is lost, since `sim` names its range only
at the end, and the timing of Pebble's goroutines is not replayed anyway. `pebble.Open` flushes even an empty log, and that flush can start compactions.
If the opening then fails, it closes the cache under them. In a damaged store one compaction finds the damage, the store refuses new files, and so
the opening does fail: a node that should set its store aside panics instead. Opening such a store in a loop gave the same stack within a second.
Our first guess, a race with `Close`, gave nothing in 70,000 tries.

**The second client.** The storm sends no batches and pipelines nothing, and both now take paths of their own through a node. So a client was
written from [api.md](../docs/api.md), [formats.md](../docs/formats.md) and the layout of a verdict. It shares no code with this repository, and is not kept in it.
It loads two regions for two minutes over plain HTTP/1.1, with retries, reused ids, forgeries, cancels, cut requests and hang-ups.
Meanwhile nodes are killed, paused, slowed, emptied, rolled back, and confined as in the storm. Then it reads every history, and demands one order
of all payments, refusals and reads that fits them and its own clock.

The ten runs had 302 faults, 27 handovers by slow leaders, 10,446,220 payments acknowledged and 1,678,935 reads. Orders went 5.3 million times on
kept connections, 3.2 million times pipelined, and 8.8 million times in batches. None of the 172,731 that were only told busy left a trace.
It was first shown four planted bugs, and caught each: `follower-reads-stale`, `order-paid-twice`, `unknown-called-busy`, and a borrowed connection
that repeats its last receipt. Under `-race`, which left the nodes far short of processor, recovering from a lost or old disk took up to two minutes;
otherwise no fault and its recovery took more than 21 s.

**Not checked.** No record of clients judges the `held` mark on an export: two tests do. The second client cut no wires and dropped no unsynced writes.
Every test that the list of promises names exists. One test had been relaxed, and is mended: see [changed-tests.md](changed-tests.md).

## Repeated at 0685cd0

Two commits to the settling of exports, 5f14720 and 0685cd0, came after the full check below. So someone who wrote none of the code repeated it,
more briefly, at 0685cd0. All ran on one machine of 32 cores: two storms at a time on 8 cores each, and the rest beside them. Nothing failed, and nothing was rerun.

| Command | Result |
|---|---|
| `drill storm --json --no-pin`, 10 fresh seeds | **Nine kept every promise**, and left none untried. 2,789,088 payments acknowledged. The tenth broke none, but was starved and is not counted |
| `sim --for 10m`, from seed 2803986968000000 | **6,802 passed and none failed** |
| `go test ./internal/ledger -run Interleaving` | Passed, with 549,422, 1,378 and 929 states. The largest case, which needs `-long-search`, was not repeated |
| `make mutants` | All 39 planted bugs were caught, each by every test that it names: 61 hunts |

The fuzzers and the random tests of consensus were not repeated. The nine storms had 1,491 faults of all kinds, 56 replacements and 60 rotations
among them; 696,919 exports were imported and 59,472 refunded. They left 1,441 payments unsent, 1,137 of them in the first, and all that they sent were answered.

    437151625654 159901038574 517834741049 972901511189 456825807087 26336772451 309173595796 305618323895 171639086061

The starved one, 760861377592, left 4,932 unsent. It ran beside the first, while other checks were compiling and running. Its log narrows the cause, and does not prove it. A storm drops a payment
if the drill comes to it 100 ms late, or if 20,000 calls wait. The second would have shown in the lag, whose p99 was an ordinary 3.8 s. So the drill
itself was late, for some 1.6 s in all. Those first two storms used no more processor time than the rest, yet their medians were 49 and 51 ms against
24 to 30, and their third region reached its first fault at 20 s against 10 to 13. That points to a machine busy with the other checks, which began in the same second.

**Can `Books.Replace` be given bytes that are not the row's?** The digest would then drift from the rows. No way was found. Its one caller encodes
an export that the same outcome has just read from the open batch, and that encoding is canonical. An outcome's runs cannot overlap, so no export is
closed twice, and nothing between the reading and the closing writes those rows. A pending row is written once, from fields that never change.
The sieve already holds the key. Two such faults were planted: forgetting that an export was being cancelled, and leaving the pending row in the digest.
The simulation caught them in 3 and 7 of 16 seeds, and the ledger's tests caught the first. The store's own tests caught neither.
An outcome's new weight decides only which slices share a proposal.

[The list of promises](../check/PROMISES.md) still matches the README and what has changed in the other documents, and every test that it names exists.
One change to `make fuzz` proved a relaxation, and is mended: see [changed-tests.md](changed-tests.md#the-checkers-own-changes-checked).

## The full check at e9d7705

Made by someone who wrote none of the product but one line, from [the list of promises](../check/PROMISES.md), which was drawn up afresh
for it. The commit is e9d7705. The planted bugs ran at 84a149b, which has the same Go code. All else ran on virtual machines of 8 cores,
one storm to a machine.

| Command | Result |
|---|---|
| `drill storm --json`, 52 fresh seeds | **All 52 kept every promise**, and none was left untried. 15,843,990 payments acknowledged |
| `sim --first N --seeds 2400 --for 8m`, 46 ranges from 8208598778000000, a million apart | **110,400 passed and none failed** |
| `go test ./internal/consensus -run 'Random\|ThreeSound\|AnyStep' -first 8208598750000000 -seeds 3000` | Passed |
| `go test ./internal/ledger -run Interleaving -v -long-search` | Passed. The largest case has **15,441,000 states** and 602,744,215 transitions; the others 549,422, 1,378 and 929 states |
| `make mutants` | All 39 planted bugs were caught, each by every test that it names: 61 hunts |
| `make fuzz EACH=10s WORKERS=8` | 22 fuzzers, 8.6 million inputs, no finding. That is brief: the three slowest tried only 539, 2,227 and 7,030 |

The other drills were not run here: [performance.md](../docs/performance.md) has theirs.

## What failed, or was found

No storm and no seed failed, so neither was repeated.

| What | Then |
|---|---|
| Reading: a dismissed node that had only been cut off stayed dismissed once it was heard again | Fixed before the runs above; it is that one line. See [bugs.md](bugs.md) |
| Reading: two fault tests had been relaxed | Made strict again before the runs. See [changed-tests.md](changed-tests.md) |
| The first `make fuzz`, at 84a149b on a busy machine, failed for two fuzzers with no input | A known race in Go's own coordinator. The script was changed: see [changed-tests.md](changed-tests.md) |

Learning commits from peers, dismissal, the halts on a rollback, generations, slices verified ahead and the rests between rounds were
read for anything that could lose money or give a wrong answer. Nothing else was found in what was committed.

## The storms

Together they had 4,640 faults of nodes and disks, 431 replacements, 413 rotations, 623 cuts between regions, 1,000 caps and 3,265 mishaps
to drives. Of the exports, 3,964,166 were imported and 347,923 refunded.

None was starved: the drill used at most 1.8 cores and the nodes 5.2. It left 549 payments unsent, at most 183 in one storm, and every
payment that it sent was answered. The longest gap in each storm was between 4.7 and 5.5 s, which is about the length of the outages that it
makes on purpose. These runs say nothing about latency. Their seeds:

    625231270613 475733675205 180597136796 806490477716 488590513559 457683104888 558851573492 60506238134
    176817917250 747139997872 673797957446 566300316066 158679455211 330051196090 293907772208 639472192353
    829284187247 893443374466 887730393513 475725287328 613568195309 670271612337 402314092389 544349529542
    662329775236 724713090300 477863316982 93879990543 859425943822 679146683582 531007143187 845976690536
    778676218173 708934458368 313910912524 723155984705 895733992466 747885128599 654539215054 86259695813
    661738111770 140670817862 522256532180 497057680333 113925994069 417730389581 772412117722 70882896558
    384346375375 432361287867 346295940667 712510555790

## The soak

Its seeds restored 27,537 regions from backups, reconciled 11,038 rollbacks, replaced 81,492 nodes, and swapped 396,268 disks for old or
empty ones. An operator vouched for a disk 55,697 times.

## The check before this one

At b192fb3 twenty storms kept every promise. Of 103,958 seeds, six failed, all in one stall.

With two disks empty or old during a node's replacement, a region can be left with three sound voters and no leader. One of them knows that
the last step of the change is committed. Another does not, so it still wants a majority of the old five; and in the two cases where
we saw the logs' lengths, it had the longer log, so it would not vote for the first. Raft tells of commits only through a leader.
Vouching does not help. It has since been [cured](disk-recovery.md#losing-disks-while-a-node-is-replaced). At b192fb3:

    go run ./cmd/sim --replay 9530614028000438

The others are 9530614020001535, 9530614021001173, 9530614021001553, 9530614037000907 and 9530614052000401.

That check was started four times:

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

The outside check of one region was repeated at 9b728ed, after the last of those fixes, with two seeds. Both kept every rule.
