# The outside check

[The check](../check/README.md) holds real nodes to a [frozen list](../check/PROMISES.md) of promises: 64 at first, and now 126. It is kept by someone who has written
none of the product. This page has every run, failures included. No failure was played again until it passed.

All ran on four to twenty cores of a 32-core virtual machine (AMD EPYC), up to five scenarios at a time, while other builds and tests ran beside them.
"Load" is that machine's load average.

## c5d6ef8

The check was as it had been at e59a708, and had never met this commit. The load rose from 8 to 482.

| Scenario | Seed | Broke | |
|---|---|---|---|
| `storm` | 4289673947 | Abandoned | The check named an order's id where [a digest is now wanted](#changes-to-the-check). Nothing had broken in its 116 s |
| `storm`, with that mended | 4289673947 | | |
| `gale` | 1350242267 | | |
| `disks` | 4015186177 | **41** | [New](#three-nodes-with-marks-did-not-restart) |
| `replace` | 3345605968 | **40, 42** | [New](#a-dead-leaver-kept-its-vote-and-a-living-one-lost-it) |
| `wrong-leaver` | 949386762 | | Broke 43 at e59a708 |
| `restarting-leaver` | 3907728380 | | Broke 43 at e59a708 |
| `dismiss` | 347137250 | | |
| `rotate` | 3634292896 | | |
| `relay` | 2194172404 | | |
| `restore` | 3491589972 | **34, 47** | Allowances passed their caps, and machines given up for lost acknowledged 1,212 orders |
| `old-backup` | 1186709490 | **34, 47** | The same, with 1,047 |
| `budget` | 347881290 | **35** | A node that had just restarted let a key past its budget. One that had been paused no longer did |
| `market` | 4060530148 | | |
| `limbo` | 3697887200 | | |
| `flood` | 103913534 | | p99 210 ms and median 46 ms, at 1,500 payments a second through the 179 s of the flood. Load 210 to 263 |
| `theft` | 3753794438 | **60** | Retired keys minted where only the amendment had arrived |
| `fork` | 4208261911 | | |
| `two-old-disks` | 4156788421 | **13, 14** | Acknowledged payments were lost |
| `snapshot` | 1542421183 | **13, 14** | Acknowledged payments were lost |

So nine promises broke: 13, 14, 34, 35, 40, 41, 42, 47 and 60. Six were not tried: 18, 36, 38 and 62 to 64. The other 49 held, in
whole or in the part that is tried. Three of the nine had held in these scenarios at e59a708.

### Three nodes with marks did not restart

All five nodes of a region with marks on second devices lost power, and three were started. Each came up suspect, since "nothing proves that
its disk is current", and they asked for a fourth node or a `vouch` for the whole minute that they were given. The mark is now [kept in
memory](mark-device.md), and covers a sudden power cut only with `mark_every_write`. That was done for speed, and the runbook was changed to
match. Promise 41 says that three nodes with marks restart a region, so the check still sets `mark_dir` alone.

### A dead leaver kept its vote, and a living one lost it

Node 3 was dead and node 2 alive, and both were being replaced. The successor of 2, node 7, caught up first, and took the vote of its own
leaver. The voters became 1, 3, 4, 5 and 7: four that ran, though five machines did. When 1 and 4 were then killed, nodes 2, 5 and 7 were up
and in reach of each other, and took no payment for the 13 s until the two came back. The other region did the same in the same run.

It comes of the cure for `wrong-leaver`. Before that, a successor took the vote of whichever leaver seemed dead.

### The scenarios that were added

Their first runs were against c5d6ef8 too.

| Scenario | Seed | Broke | |
|---|---|---|---|
| `clerks` | 1830353341 | **32, 38** | `pay` paid twice beside a suspended `resend`, and over a damaged saved order. A payroll left out a row of `#N/A`, and another paid 1.00 for 1,250.00 |
| `full-disks` | 1212649522 | | |
| `rot` | 4042079349 | | |
| `three-rotten-logs`, a draft | 1735961193 | | No node noticed its flipped bit. Now it falls in the newest tenth of the log |
| `three-rotten-stores`, a draft | 2590361381 | | Only one node gave up its store. Now each file has a flipped bit, and not only the largest |
| `three-rotten-logs` | 627640596 | **40, 56** | The region had no leader after 90 s, with all five up and two sound |
| `three-rotten-stores` | 3540919289 | **40, 56** | The same |
| `slow-copy` | 678720261 | | It has never been seen to fail. It passed at e59a708 too (seed 2043377824, and 1159419785 with half the link and a quarter of the log), so it does not show the faults of copying that were known there |
| `hostile` | 66565993 | | |

## 18dcf8e

This has the first few fixes, among them the quorum of three clean nodes or all five. The load was 164 to 321.

| Scenario | Seed | Broke | |
|---|---|---|---|
| `storm` | 761826521 | | |
| `gale` | 1605593998 | | |
| `disks` | 3855833389 | **41** | Three nodes with marks, as at c5d6ef8. Now four do not restart either, with marks or without: they ask for the fifth, or for `excuse` |
| `replace` | 3518142212 | **40, 42** | As at c5d6ef8 |
| `wrong-leaver` | 714796941 | | |
| `restarting-leaver` | 312644654 | | |
| `dismiss` | 2098358970 | | |
| `rotate` | 2937170801 | | |
| `relay` | 2628738628 | | |
| `restore` | 3852714908 | **34, 47** | As at c5d6ef8 |
| `old-backup` | 3884778722 | **34, 47** | As at c5d6ef8 |
| `budget` | 3115806950 | **35** | As at c5d6ef8 |
| `full-disks` | 4138688908 | | |
| `rot` | 2122318530 | | |
| `three-rotten-logs` | 3787582529 | **40, 56** | As at c5d6ef8 |
| `three-rotten-stores` | 2722248828 | **40, 56** | As at c5d6ef8 |
| `slow-copy` | 489781174 | | |
| `hostile` | 2681023149 | | |
| `market` | 2163241975 | | |
| `limbo` | 3129129305 | | |
| `flood` | 2895190561 | | p99 247 ms and median 52 ms, of 265359 payments in the 177 s of the flood |
| `theft` | 3619797022 | **60** | As at c5d6ef8 |
| `fork` | 3438868592 | | |
| `two-old-disks` | 1546450487 | | Kept for the first time |
| `snapshot` | 3494250183 | **13, 14** | As at c5d6ef8 |
| `clerks` | 260340405 | **32, 38** | As at c5d6ef8 |

So twelve promises broke: 13, 14, 32, 34, 35, 38, 40, 41, 42, 47, 56 and 60. Four were not tried: 18, 36, 62 and 64.
No scenario gave the word `excuse` yet.

## 1fb2ee0

This has most of the fixes. The check was [ported to them](#changes-to-the-check), and gained `early-return`, `long-outage` and `older-snapshot`.
It had twelve cores, and the load was about 120 to 175.

| Scenario | Seed | Broke | |
|---|---|---|---|
| `storm` | 2861653632 | | |
| `gale` | 1633488787 | | |
| `disks` | 1438855864 | | |
| `replace` | 3635122783 | | |
| `wrong-leaver` | 3724898256 | | |
| `restarting-leaver` | 1493468327 | | |
| `dismiss` | 4040224933 | | |
| `rotate` | 3766053675 | | |
| `relay` | 2392630199 | **33** | [Two purses kept their later loads](#a-recalled-purse-kept-its-later-loads) |
| `restore` | 1005469771 | | |
| `old-backup` | 1984862891 | | |
| `early-return` | 878065538 | **47** | [An open bug](bugs/lost-machines-that-cannot-know-still-spend.md): machines given up for lost acknowledged 869 orders |
| `long-outage` | 2051995059 | | |
| `budget` | 4188142183 | | |
| `full-disks` | 3721303668 | | |
| `rot` | 685318019 | | |
| `three-rotten-logs` | 2963416672 | | |
| `three-rotten-stores` | 2398620433 | | |
| `slow-copy` | 4053893770 | | |
| `hostile` | 1907705912 | | |
| `market` | 1272014298 | | |
| `limbo` | 1673697827 | **33** | One purse did the same |
| `flood` | 1245080466 | | p99 196 ms and median 52 ms, at 3,000 payments a second through the 203 s of the flood. Load 154 to 174 |
| `theft` | 3555196407 | | |
| `fork` | 1268955284 | | |
| `two-old-disks` | 2258557505 | | |
| `snapshot` | 1280290523 | **13, 14** | [An open bug](bugs/resumed-snapshot-among-nodes-that-heard-nothing.md): some 3,900 acknowledged orders were lost. Every node then logged that the histories differ |
| `older-snapshot` | 4083256881 | | |
| `clerks` | 678447712 | | |

So four promises broke: 13, 14, 33 and 47. Four were not tried: 18, 36, 62 and 64. Of the other 56, 40 were kept in whole, and 16 in the part that is tried.

### A recalled purse kept its later loads

In each of the three cases the owner asked from home for her purse, and then loaded it again. The load arrived first, and the request left exactly
that load: 58, 81 and 171. That is what [a fix](bugs/a-late-recall-took-a-later-load.md) set out to do, and the judge still demanded an empty purse.
The judge was changed, and the cost is beside promise 33. Judged again, both records keep it.

## ea04dd1

A full run with fresh seeds and the changed judge, on twelve cores. The load was 70 to 192.

| Scenario | Seed | Broke | |
|---|---|---|---|
| `storm` | 1734199647 | | |
| `gale` | 271969806 | | |
| `disks` | 861355170 | | |
| `replace` | 3985513982 | | |
| `wrong-leaver` | 3558371153 | **43** | [New](#a-successor-that-had-caught-up-was-never-given-its-vote) |
| `restarting-leaver` | 99749930 | **43** | The same |
| `dismiss` | 1543663921 | | |
| `rotate` | 1249901177 | | |
| `relay` | 274694187 | | |
| `restore` | 3339015079 | | |
| `old-backup` | 677245407 | | |
| `early-return` | 1451802286 | **47** | [An open bug](bugs/lost-machines-that-cannot-know-still-spend.md): machines given up for lost acknowledged 565 orders |
| `long-outage` | 3294170003 | | |
| `budget` | 3431501300 | | |
| `full-disks` | 53428411 | | |
| `rot` | 329187892 | | |
| `three-rotten-logs` | 1513569906 | | |
| `three-rotten-stores` | 3922877028 | | |
| `slow-copy` | 1412835504 | | |
| `hostile` | 3037838393 | | |
| `market` | 565352114 | | |
| `limbo` | 2123775555 | | |
| `flood` | 2594391328 | | p99 132 ms and median 31 ms, at 3,000 payments a second through the 120 s of the flood. Load 152 to 189 |
| `theft` | 1192273405 | | |
| `fork` | 564178563 | | |
| `two-old-disks` | 4084416756 | | |
| `snapshot` | 297877496 | **13, 14** | [An open bug](bugs/resumed-snapshot-among-nodes-that-heard-nothing.md): some 4,200 acknowledged orders were lost. Every node then logged that the histories differ |
| `older-snapshot` | 1850564551 | | |
| `clerks` | 3643324804 | | |

So four promises broke: 13, 14, 43 and 47. The same four were not tried. Of the other 56, 40 were kept in whole, and 16 in the part that is tried.
"Kept" speaks only of these scenarios. Other bugs that are open in [bugs/](bugs) break promises that they keep, such as 26, 56 and 60.

### A successor that had caught up was never given its vote

Two nodes were being replaced: one dead, and one off for a moment. The dead one's successor caught up and said that it was ready. The living leaver
came back, the leader handed over to it, and within two seconds the lead moved again. Two disks were lost between four and five seconds after the successor was ready, and
it had no vote yet. Three machines were clean and level, but only two voted. The region was still down a minute later, with no word offered and `dismiss` declined.

It comes of [the cure for `replace`](bugs/a-dead-leaver-kept-its-vote.md). A leader waits two and a half seconds before it chooses whose vote a successor
takes. Each new leader begins that wait afresh, and none of these led for so long.

## 0dbd236

A full run of the check as it was at that commit, with fresh seeds, on eight cores. It took 28 minutes. The load was 3 to 546.

| Scenario | Seed | Broke | |
|---|---|---|---|
| `storm` | 2876562048 | | |
| `gale` | 3052412348 | | |
| `disks` | 3558493299 | | |
| `replace` | 2519127435 | | |
| `wrong-leaver` | 642694295 | | |
| `restarting-leaver` | 3631010558 | | |
| `dismiss` | 1833789320 | | |
| `rotate` | 1725256319 | | |
| `relay` | 3144350011 | | |
| `restore` | 1116846614 | | |
| `old-backup` | 825594370 | | |
| `early-return` | 3179948092 | **47** | [An open bug](bugs/lost-machines-that-cannot-know-still-spend.md): machines given up for lost acknowledged 502 orders |
| `long-outage` | 3304613428 | | |
| `budget` | 4019473853 | | |
| `full-disks` | 3170380868 | | |
| `rot` | 2605345538 | | |
| `three-rotten-logs` | 2622342097 | | |
| `three-rotten-stores` | 4197357159 | | |
| `slow-copy` | 1973613726 | | |
| `hostile` | 2372955780 | | |
| `market` | 340802270 | | |
| `limbo` | 4208706260 | | |
| `flood` | 3782257588 | | p99 149 ms and median 15 ms, at 2,000 payments a second through the 56 s of the flood |
| `theft` | 1821399807 | | |
| `fork` | 853219535 | | |
| `two-old-disks` | 69445602 | | |
| `snapshot` | 2244785656 | **13, 14** | [An open bug](bugs/resumed-snapshot-among-nodes-that-heard-nothing.md): some 3,700 acknowledged orders were lost |
| `older-snapshot` | 950760304 | | |
| `clerks` | 3595244481 | | |

So three promises broke: 13, 14 and 47. The same four were not tried. Of the other 57, 41 were reported kept in whole, and 16 in the part that is tried.
Those counts still include 8, 33, 40 and 41, which are now reported as costs.

### The first runs of seven more scenarios

These were against 0dbd236 too, on four to eight cores that other work shared.

| Scenario | Seed | Broke | |
|---|---|---|---|
| `old-backup-early-return` | 480379413 | **47** | The same open bug, with 533 orders. Promise 34 held |
| `power-cuts` | 3230822402 | | 33 faults |
| `siege`, with no more than 3,000 connections | 1018791977 | | The node held 1,354 MiB at most, and a payment waited 2.8 s at most |
| `false-courier` | 1364098653 | **62** | A stranger and a courier each read the amount of a lone payment in a statement, which was a known bug |
| `greed`, a draft | 3630688303 | **36** | A payment, a batch and a read together took 17 s. The draft signed the greedy member's orders on every core, so it starved its own honest member as well |
| `greed` | 3630688303 | | It now signs on two cores, and times each errand apart. The longest wait was 2 s |
| `lure`, a draft | 2530879395 | Abandoned | The member's one tap did not tick the box. She now taps until it is ticked |
| `lure` | 2744812253, 61580328 | | The first was a draft that missed a planted bug, since it did not follow the controls when they moved |
| `steady` | 4141478904 | No verdict | It was ended by hand after two minutes, on cores that were busy with other work |
| `relay`, with the stricter judge of 33 | 2883387083 | | |
| `slow-copy`, which now also demands that the node follows the log | 1348802063 | | |

## 3b57fa2 and 474f078

The first full run of all 36 scenarios, with fresh seeds, on eight cores and three light ones at a time. It took 17 minutes.
`market`, `limbo` and `flood` had 474f078, and the others 3b57fa2.

| Scenario | Seed | Broke | |
|---|---|---|---|
| `gale` | 2531247492 | | |
| `disks` | 3517512709 | | |
| `wrong-leaver` | 3436041581 | | |
| `storm` | 1270536243 | | |
| `replace` | 3577261818 | | |
| `restarting-leaver` | 699098857 | | |
| `dismiss` | 3452697562 | | |
| `rotate` | 2241060717 | | |
| `relay` | 1953580287 | | |
| `restore` | 332617237 | | |
| `old-backup` | 3719262610 | | |
| `long-outage` | 2721299001 | | |
| `early-return` | 2412870623 | **47** | As at 0dbd236 |
| `budget` | 1548968891 | | |
| `old-backup-early-return` | 569528812 | **47** | The same |
| `power-cuts` | 1684251413 | | |
| `rot` | 34084056 | | |
| `three-rotten-logs` | 4234101728 | | |
| `three-rotten-stores` | 1307980444 | | |
| `full-disks` | 3359083984 | | |
| `false-courier` | 3341657754 | **62** | The lone amount, as at 0dbd236 |
| `hostile` | 4106617664 | | |
| `slow-copy` | 2594191150 | | |
| `fork` | 302022205 | | |
| `theft` | 1468347703 | | |
| `two-old-disks` | 1498834979 | | |
| `older-snapshot` | 4171429013 | | |
| `lure` | 2530472265 | | |
| `snapshot` | 4049368898 | **13, 14** | As at 0dbd236 |
| `clerks` | 2029615747 | | |
| `siege` | 1542585619 | **63** | [New](#a-besieged-node-took-no-payment) |
| `greed` | 4206817535 | | The longest wait was 0.5 s |
| `steady` | 2705802791 | | 79,994 were paid in 20 s, the last 4 ms after the end |
| `market` | 4004350994 | | |
| `limbo` | 3729865941 | | |
| `flood` | 2160564028 | | p99 37 ms and median 12 ms, at 2,000 payments a second through the 43 s of the flood |

So five promises broke: 13, 14, 47, 62 and 63. Four are costs: 8, 33, 40 and 41. Of the other 55, 39 were kept in whole, and 16 in the part that is tried.

### A besieged node took no payment

Strangers at 64 addresses opened 15,000 connections to one node, with all nine attacks. For 13 s it applied four of its members' payments, and said
`unavailable` or nothing to the rest. The other four nodes answered at once throughout, so the region went on, and the node recovered when the strangers
left. No answer was wrong. Each attack alone, on 3,000 connections, kept a member waiting for 1.8 s at most.

The node held 1,595 MiB at most, which is within its limit. But it began at 150 MiB, and a node in service holds far more. The two together are untried.

### Orders sent with no pass

This story was added afterwards, and played against 474f078.

| Scenario | Seed | Broke | |
|---|---|---|---|
| `rotate` and `restore`, with a draft | 45063573, 630582683 | **2, 25** | The check was wrong. It sent such orders again in batches, beside others that brought their payer's pass |
| `rotate` | 45063573 | | They are now left out of those batches |
| `restore` | 1843167537 | | |
| `power-cuts` | 2465768913 | | |

## One seed of `storm`, twice

| Product | Seed | Load | Broke | |
|---|---|---|---|---|
| Near 474f078 | 3514503175 | 480 | **40** | A region took no payment for 14 to 16 s, twice. A developer ran this, and deleted the record, so the cause is not known |
| 474f078 | 3514503175 | 81 to 135, with eight cores to itself | **2** | No stall. The check was wrong about 2, as below |

The load is the likely cause of those stalls, but one run without them does not show it: a seed does not replay timing.

In the second run a cap was sent with a trustee's pass, and was rightly told no balance. It was sent again in a batch that bore the treasurer's pass, and was
rightly told it. The judge saw two receipts that differed. A cap now always goes with the treasurer's pass, and the judge is as it was.

## 967af2e0

A full run of the check as it was at that commit, with fresh seeds, on eight cores and three light scenarios at a time. It took 17 minutes. The load was 33 to 146.
The runs in the next table shared those cores, up to the end of `siege`.

| Scenario | Seed | Broke | |
|---|---|---|---|
| `gale` | 1933931366 | | |
| `disks` | 2304354366 | | |
| `storm` | 535465035 | | |
| `wrong-leaver` | 485337206 | | |
| `replace` | 548784385 | | |
| `restarting-leaver` | 1807288810 | | |
| `dismiss` | 1281750011 | | |
| `rotate` | 2248410763 | | |
| `relay` | 1117447014 | | |
| `restore` | 252739172 | | |
| `old-backup` | 3100504651 | | |
| `early-return` | 3640590293 | **47** | As at 0dbd236 |
| `long-outage` | 725998047 | | |
| `budget` | 1154207324 | | |
| `old-backup-early-return` | 1644639116 | **47** | The same |
| `power-cuts` | 3225186901 | | |
| `rot` | 2805696946 | | |
| `three-rotten-logs` | 3050999175 | | |
| `three-rotten-stores` | 1889108112 | | |
| `full-disks` | 3486752171 | | |
| `false-courier` | 2191874423 | **62** | [An open bug](bugs/a-drive-gives-away-a-lone-amount.md): the lone amount is on a drive. A stranger no longer reads it |
| `hostile` | 2134195941 | | |
| `slow-copy` | 872535513 | | |
| `fork` | 2448197252 | | |
| `theft` | 553926633 | | |
| `two-old-disks` | 338711970 | | |
| `older-snapshot` | 1453619908 | | |
| `lure` | 2550273408 | | |
| `snapshot` | 3927796418 | **13, 14** | As at 0dbd236 |
| `clerks` | 1079530340 | | |
| `siege` | 1727863228 | | The node held 1,285 MiB at most, and a payment waited 5.2 s at most |
| `steady` | 2649543146 | | 80,002 were paid in 20 s, the last 6 ms after the end |
| `market` | 3703653872 | | |
| `limbo` | 3136267454 | | |
| `flood` | 3191371380 | | p99 41 ms and median 13 ms, at 2,000 payments a second through the 45 s of the flood |
| `greed` | 980431333 | | The longest wait was 0.7 s |

So four promises broke: 13, 14, 47 and 62. Four are costs. Of the other 56, 39 were reported kept in whole, and 17 in the part that is tried.
That was too kind to 26, 43 and 46, which two new scenarios broke in the same product.

### The first runs of the changed check

Those down to the second `revoked-keys` were against 967af2e0, and the rest against commits of the next twenty minutes.

| Scenario | Seed | Broke | |
|---|---|---|---|
| `silent-leavers` | 558157979 | **43** | [An open bug](bugs/two-disks-lost-before-a-successor-votes.md): three sound machines elected nobody for a minute |
| `false-courier` | 4225882394 | **62** | The drive, as above |
| `restarting-leaver` | 2849479085 | | |
| `wrong-leaver` | 1048020364 | | |
| `replace` | 2514226112 | | |
| `revoked-keys`, a draft | 1481218557 | Abandoned | [New](#an-idle-regions-status-never-ended-its-term). The draft did not judge 46, and gave up there |
| `revoked-keys` | 1481218557 | **26, 46** | The same, and [an open bug](bugs/restore-revives-a-key-at-home.md): the revoked key of the member with no purse paid. The other's did not |
| `revoked-keys` | 821625338 | **26, 46** | The same |
| `greed` | 956451782 | | The greedy kept 288 to 320 of their 320 requests with the nodes |
| `storm` | 244652405 | | |
| `fork` | 3424311138 | | |
| `theft` | 2299591408 | | Its first corrections were final, so the repeat has not been played |

### An idle region's status never ended its term

A region was restored under a term of 20 s, and nobody gave it an order. For 90 s its `status` said that "it must run for 20s more". It counts by the
last entry of the log, and an idle region writes none. The trustees' order did lift the fence, so no money was at risk, but an operator who heeded
`status` would have waited for ever. In `restore` the members' orders hide this.

## 8ba907cd

A full run of all 38 scenarios, with fresh seeds, on all 32 cores and five light ones at a time. It took 13 minutes. The load was 3 to 100.

| Scenario | Seed | Broke | |
|---|---|---|---|
| `wrong-leaver` | 1223333218 | | |
| `restarting-leaver` | 3551719982 | | |
| `replace` | 1035511323 | | |
| `gale` | 750821247 | | |
| `disks` | 2843803743 | | |
| `rotate` | 2589578833 | | |
| `storm` | 170988477 | | |
| `silent-leavers` | 3923948697 | **43** | As at 967af2e0 |
| `relay` | 2721272053 | | |
| `dismiss` | 4172837499 | | |
| `restore` | 379692945 | | |
| `long-outage` | 864341581 | | |
| `old-backup` | 2440553996 | | |
| `early-return` | 3013659264 | **47** | As at 0dbd236 |
| `budget` | 355971982 | | |
| `three-rotten-logs` | 2869751476 | | |
| `old-backup-early-return` | 571577301 | **47** | The same |
| `three-rotten-stores` | 3542468073 | | |
| `rot` | 3481549155 | | |
| `power-cuts` | 654594568 | | |
| `full-disks` | 3459677885 | | |
| `false-courier` | 1625307797 | **62** | The drive, as at 967af2e0 |
| `revoked-keys` | 862802159 | **46** | Abandoned, as below, before it had tried 26 |
| `slow-copy` | 924187761 | | |
| `hostile` | 662565663 | | |
| `fork` | 1903492925 | | |
| `theft` | 1491793743 | | |
| `two-old-disks` | 1873172929 | | |
| `older-snapshot` | 2550445325 | | |
| `lure` | 532145463 | | |
| `snapshot` | 3151707839 | **13, 14** | As at 0dbd236 |
| `clerks` | 1522436615 | | |
| `siege` | 4190319366 | | The node held 1,245 MiB at most, and a payment waited 5.2 s at most |
| `steady` | 1928194054 | | 80,002 were paid in 20 s, the last 6 ms after the end |
| `market` | 2935820713 | | |
| `limbo` | 623034953 | | |
| `flood` | 2135270814 | | p99 47 ms and median 11 ms, at 4,000 payments a second through the 34 s of the flood |
| `greed` | 2139934983 | | |

So six promises broke: 13, 14, 43, 46, 47 and 62. Four are costs. Of the other 54, 35 were reported kept in whole, and 19 in the part that is tried.
Among the 35 is 26, which is broken whenever `revoked-keys` is played to its end.

That scenario asked for the fence's number within a third of a second of the nodes' start, and `status` said that "its founders must start", though all five were ready.
The leader numbers the fence a moment after that. The words are wrong for that moment, but the check was too quick: it now waits one to three seconds, as `restore` always has.

### After the idle region's status was fixed

The first was against 2e9cbc77, and the others against 0e77aca5. Both have [the fix](bugs/status-never-counted-down-a-restored-regions-wait.md), and 46 held. No full run has had it.

| Scenario | Seed | Broke | |
|---|---|---|---|
| `revoked-keys` | 862802159 | **26** | The member with no purse, as at 967af2e0 |
| `budget` | 743892528 | | |
| `revoked-keys` | 460551093 | **26** | The same |
| `long-outage` | 1534682076 | | |
| `restore` | 3067854121 | | |
| `old-backup` | 2201630779 | | |

So six promises stand broken, each by a bug that is open: 13, 14, 26, 43, 47 and 62.

## 5c6d4d60

A full run of all 45 scenarios, seven of them new, with fresh seeds, on sixteen cores and four light ones at a time. It took 15 minutes, and none was abandoned.
The load was 10 to 150. The product had one fix more than a61b33c8, so this run says nothing of later ones.

| Scenario | Seed | Broke | |
|---|---|---|---|
| `replace` | 1583226089 | | |
| `wrong-leaver` | 3060840636 | | |
| `gale` | 478337291 | | |
| `disks` | 3202472617 | | |
| `restarting-leaver` | 3844263181 | | |
| `dismiss` | 1147204802 | | |
| `storm` | 3738189941 | | |
| `rotate` | 1093366299 | | |
| `silent-leavers` | 2025065157 | **43** | As at 967af2e0 |
| `relay` | 1503574198 | | |
| `restore` | 2892042365 | | |
| `old-backup` | 485227118 | | |
| `early-return` | 149125331 | **47** | As at 0dbd236, with 901 orders |
| `charter-fork` | 2122238335 | | |
| `old-backup-early-return` | 331584473 | **47** | The same, with 788 |
| `spent-load` | 3575335213 | **48** | [New](#corrections-said-that-all-was-done-before-a-load-was-back) |
| `raised-budget` | 225718851 | | |
| `joining` | 3532676927 | | |
| `lost-mark` | 134036325 | | |
| `budget` | 698773908 | | |
| `swallowing-relay` | 1834289032 | | |
| `long-outage` | 4256151964 | | |
| `three-rotten-logs` | 3138210155 | | |
| `three-rotten-stores` | 3505845232 | | |
| `power-cuts` | 3709641083 | | |
| `rot` | 1695756113 | | |
| `full-disks` | 587831697 | | |
| `false-courier` | 761050896 | **62** | The drive, as at 967af2e0 |
| `stolen-purse` | 3735392187 | | |
| `slow-copy` | 1822186090 | | |
| `hostile` | 2640298013 | | |
| `theft` | 3671430137 | | |
| `fork` | 3335833944 | | |
| `revoked-keys` | 4114716139 | **26** | The member with no purse, as at 967af2e0 |
| `two-old-disks` | 502973624 | | |
| `older-snapshot` | 960582960 | | |
| `lure` | 1520320738 | | |
| `snapshot` | 1702760569 | **13, 14** | As at 0dbd236 |
| `clerks` | 3688280212 | | |
| `siege` | 3810072090 | | The node held 1,230 MiB at most, and a payment waited 0.9 s at most |
| `steady` | 932286239 | | 79,993 were paid in 20 s, the last 3 ms after the end |
| `market` | 1282184177 | | |
| `limbo` | 1908035636 | | |
| `flood` | 2207711938 | | p99 50 ms and median 10 ms, at 4,000 payments a second through the 31 s of the flood |
| `greed` | 2277639415 | | |

So seven promises broke: 13, 14, 26, 43, 47, 48 and 62. Four are costs. Of the other 53, 35 were kept in whole, and 18 in the part that is tried.

### Corrections said that all was done before a load was back

A visitor had spent 30.00 of a load that the restored region forgot. The trustees took the runbook's last step five and ten seconds after they lifted the fence.
Each `corrections` exited 0, and said that there was nothing to correct. The load came back after fourteen seconds, so she kept all of it, the treasury
bore the 30.00, and the audit was exact.

The runbook says to wait until cargo has gone both ways, and the scenario had not. But a trustee could do the same. A region sends ever less often to one that is
fenced, in the end every ten minutes, and lifting the fence does not wake it. No command said that it was too early. Taking the step again later mends it.

### The drafts of the new scenarios

These were against a61b33c8 or 5c6d4d60, on eight or sixteen cores that other work shared, with a load of up to 150.

| Scenario | Seed | Broke | |
|---|---|---|---|
| `lost-mark`, `joining`, `spent-load`, `charter-fork` | 544157692, 299160441, 1316365298, 351640945 | No verdict | They were played side by side, and ended by hand when no region could keep a leader |
| `spent-load`, a draft | 1030777932 | **10, 48** | The judge did not know that a load may be charged in part. Judged again, the record keeps both |
| `spent-load` | 1336788273 | | With the change that followed the full run |
| `stolen-purse`, a draft | 1280554899 | **61** | The forged load had taken the owner's key off the purse, so she was told `forbidden` and not `in_doubt`. It now lists both keys |
| `stolen-purse` | 2183652955 | | |
| `raised-budget`, a draft | 1609347581 | **35** | Abandoned. It waited for one more payroll to be paid by an account that was still over its budget |
| `raised-budget` | 3322900797 | | |
| `charter-fork` | 1532917133 | | |
| `swallowing-relay` | 594901248 | | |
| `joining` | 2406135757 | | |
| `lost-mark` | 1201819054 | | |
| `rot` | 1560303362 | | |
| `full-disks` | 1351611664 | **40** | The region that had no fault took no payment for 17 s, as one leader after another stepped down. Its eight cores had a load of over 120. That is the likely cause, and is not proved |
| `slow-copy`, a draft | 3734083773 | **40** | Its ledger of 53 MB took over the three minutes that are allowed on that link. The ledger is now about a quarter of that |
| `slow-copy` | 1676933465 | | |
| `region-budget`, a draft | 861370370 | **36** | The disks were so small that imports waited for room before the budget ran out |
| `region-budget`, drafts | 2634787928, 1406519795 | **36** | They stopped sending before the budget was spent, and demanded that cargo wait all the same |

## 3983a371

Some scenarios, after forty more commits, with the check as it [then became](#a-third-review). They had sixteen cores that other work shared.

| Scenario | Seed | Broke | |
|---|---|---|---|
| `spent-load` | 3686849118 | | |
| `revoked-keys` | 4030315201 | **26** | As at 967af2e0 |
| `stolen-purse` | 2518100635 | | |
| `theft` | 2027095094 | | |
| `fork` | 3185831230 | | |
| `joining` | 777441237 | | |
| `old-backup` | 3195347896 | | |
| `rot` | 3866865129 | | |
| `slow-copy` | 3194763331 | | |
| `region-budget` | 3100572665 | | Of 360,000 exports 22,074 waited, with 22 MiB free |

## c4ebdb95

Nineteen scenarios, with fresh seeds, on sixteen cores that were nearly idle.

| Scenario | Seed | Broke | |
|---|---|---|---|
| `restore` | 3783655593 | | |
| `relay` | 1679982384 | | |
| `disks` | 2587903598 | | |
| `charter-fork` | 2341500879 | | |
| `rotate` | 463862442 | | |
| `storm` | 988443455 | | |
| `raised-budget` | 4271573736 | | |
| `budget` | 1736011489 | | |
| `lost-mark` | 1812657764 | | |
| `long-outage` | 1194955061 | | |
| `full-disks` | 2501146473 | | |
| `three-rotten-stores` | 2993216135 | | |
| `false-courier` | 887495379 | **62** | The drive, as at 967af2e0 |
| `swallowing-relay` | 2788763184 | | |
| `two-old-disks` | 3435384224 | | |
| `clerks` | 2195563505 | | |
| `hostile` | 772337271 | | |
| `older-snapshot` | 819050241 | | |
| `three-rotten-logs` | 134353500 | **40, 56** | [New](#three-rotten-logs-and-no-leader), and abandoned |

### Three rotten logs, and no leader

Two nodes were sound and three had rot in their logs. For 90 s nobody was elected, and the three never copied a sound ledger. Nothing was seen to be lost.

It was played again to find the cause. The same seed stalled twice in two plays here, and once in two at 5c6d4d60, so the later fixes did not bring it. Four more
plays of it were ended after two minutes with no verdict. Twelve fresh seeds passed: 478573112, 3049195065, 33709558, 651474215, 3457181280, 3906805851, 1490928921, 276517835, 3218663925, 366125685, 3115923515, 1150470865.

In each stall that was examined, the newest file of each rotten log held only its header, and a bit had flipped there as well as in the file before. That was the cause, and it is [fixed](bugs/rot-in-three-log-headers-stopped-the-region.md).

## a40b8910

A full run of all 46 scenarios, with fresh seeds, on eight cores and two light ones at a time. It took 31 minutes, and none was abandoned.
The load was 18 to 1,173, but other work was meant to keep off those eight. It says nothing of later commits.

| Scenario | Seed | Broke | |
|---|---|---|---|
| `gale` | 3954350171 | | |
| `storm` | 634802960 | | |
| `replace` | 2182819965 | | |
| `disks` | 3528996678 | | |
| `wrong-leaver` | 826973485 | | |
| `restarting-leaver` | 2037945502 | | |
| `dismiss` | 212019171 | | |
| `silent-leavers` | 1409607189 | **43** | As at 967af2e0 |
| `rotate` | 2146311209 | | |
| `relay` | 3183873976 | | |
| `restore` | 1436909555 | | |
| `early-return` | 596415744 | **47** | As at 0dbd236, with 454 orders |
| `old-backup` | 3801240262 | | |
| `spent-load` | 776068320 | | |
| `old-backup-early-return` | 2049552591 | **40, 47** | 47 is the same, with 1,128. For 40, [a node was killed](#a-node-was-killed-by-nobody-known) |
| `joining` | 3845815773 | | |
| `charter-fork` | 3804566504 | | |
| `lost-mark` | 532233744 | | |
| `swallowing-relay` | 1729184299 | | |
| `raised-budget` | 3515681467 | | |
| `budget` | 2501605598 | | |
| `long-outage` | 2268143827 | | |
| `power-cuts` | 1851471251 | | |
| `full-disks` | 1594461983 | | |
| `three-rotten-logs` | 722702219 | | |
| `rot` | 1604984796 | | |
| `three-rotten-stores` | 2568936156 | | |
| `hostile` | 2086724762 | | |
| `false-courier` | 3480484780 | **62** | The drive, as at 967af2e0 |
| `slow-copy` | 994483999 | | |
| `stolen-purse` | 894352252 | | |
| `revoked-keys` | 3657971079 | **26** | The member with no purse, as at 967af2e0 |
| `theft` | 3198651877 | | |
| `fork` | 1346209934 | | |
| `two-old-disks` | 1089751111 | | |
| `older-snapshot` | 524305027 | | |
| `snapshot` | 3962456164 | **13, 14** | As at 0dbd236 |
| `lure` | 3649876110 | | |
| `clerks` | 121523407 | | |
| `siege` | 354306712 | | The node held 1,115 MiB at most, and a payment waited 6.8 s at most |
| `steady` | 1356600180 | | 79,993 were paid in 20 s, the last 4 ms after the end |
| `market` | 530385504 | | |
| `limbo` | 964031040 | | |
| `region-budget` | 1699871384 | | Of 350,000 exports 26,299 waited, with 21 MiB free |
| `flood` | 2047452603 | | p99 110 ms and median 32 ms, at 2,000 payments a second through the 126 s of the flood |
| `greed` | 3429957680 | | |

So seven promises broke: 13, 14, 26, 40, 43, 47 and 62. All but 40 broke by bugs that are open. Three are costs, as 40 otherwise is.
Of the other 54, 36 were kept in whole, and 18 in the part that is tried.

### A node was killed by nobody known

One node ended by SIGKILL while the scenario was harming none. Its log shows nothing amiss. The kernel had killed nothing for want of memory, a node has no code that
sends that signal, and the rig notes its own kills first. So it probably came from other work on the machine, but the sender was not found. The seed was not played again.

### Five seeds that had stalled

On older commits, at a load of 115 to 150, these had broken 40 by stalls of 12 to 28 s, or 53. Each was played once, after the full run and on its cores, at a load of 69 to 161.
None stalled, and every audit passed. A seed does not replay timing, and these cores were not shared, so the cause is still not established.

| Scenario | Seed | Broke | |
|---|---|---|---|
| `full-disks` | 1351611664 | | |
| `restore` | 2785204981 | | |
| `old-backup` | 3906333901 | | |
| `joining` | 174725676 | | |
| `early-return` | 3469829916 | **47** | As at 0dbd236, with 987 orders |

### Trials of what the check leaves untried

These were drafts on the check's rig and judge, against the same program, on twelve cores that other work shared. They are not part of the check.

| Trial | Seeds | Broke | |
|---|---|---|---|
| Reads, writes, syncs and renames fail on one to five nodes, and the power may then be cut | 3093624674 | **40, 56** | [New](#failed-reads-condemned-five-sound-stores), and abandoned |
| The same, with reads failing on four at most | 380103466, 887342879 | | The second ran out of time, and has no verdict |
| Reads fail on all five, for up to four seconds | 2466073089 | **56** | The same bug |
| The same, but only three nodes stopped | 2373436085, 1176554819 | | |
| The same on four nodes; and on five that are traced, with no error | 4116375622, 2357503519; 2371160301 | | |
| 24 visitors load and spend purses across a restore. Each must end with just her own money | 531044197, 2237598940, 1337312720, 3083748837, 531136374 | | |
| The same, and they go on during the last step of the corrections | 45075331, 4293979788, 2015232174, 3001086135 | | |
| Three to five clocks agree on a wrong time, while nodes fail | 87931264 | **1, 2, 39** | The Go client's pass expired in the jump, so receipts withheld the balance, which is the cost of 2. Judged again with that allowed, the record keeps all three |
| The same, with that allowed | 244556378, 3750987566 | | |
| Recoveries by two, and dismissed officers and trustees, while nodes fail | 3581296777 | **59** | The trial was wrong: it forbade a dismissed operator the short status, which anyone may read |
| The same, asking for the metrics | 2604554911 | | |
| A node is given the disk, the log or the store of another network, region or node | 2900125276 | **45** | Each disk and log was refused untouched. Of lone stores, another region's was refused, but its files changed. A fellow node's was taken, and so was another network's that held nothing yet. No answer was wrong |
| After a rollback no number is given again, and the audit must fail until the corrections | 1899533145 | | |
| 20,000 exports are at sea across two rotations, and settle by drives | 1176569148 | | |
| `restore`, `old-backup`, `joining`, `fork`, `theft` and `stolen-purse`, with the demands that [the fourth review](#a-fourth-review) asks for | 1673240287, 2151056887, 2555478346, 75451128, 2643835543, 2896803188 | | |

### Failed reads condemned five sound stores

For a few seconds every read of a file failed on all five nodes, and no byte was harmed. Each node stopped, and at its next start set its store aside without reading it again.
Nobody was elected in 90 s, and `backup salvage` found no ledger. With one store moved back by hand, the region healed in two seconds and had lost nothing.

## 2ca232aa

A full run of all 46 scenarios, with fresh seeds, on sixteen cores and four light ones at a time. It took 19 minutes, and none was abandoned.
The load was 21 to 299. A small write was synced twice a second beside it, and never took over 50 ms. It says nothing of later commits.

| Scenario | Seed | Broke | |
|---|---|---|---|
| `replace` | 961554296 | | |
| `wrong-leaver` | 1887946458 | | |
| `gale` | 429241535 | | |
| `disks` | 2542366256 | | |
| `restarting-leaver` | 2148395445 | | |
| `storm` | 2817286778 | | |
| `rotate` | 2262836623 | | |
| `silent-leavers` | 2587083481 | **43** | As at 967af2e0 |
| `relay` | 3775987908 | | |
| `restore` | 475495860 | | |
| `old-backup` | 1329272060 | **10, 48** | [The judge was wrong](#the-judge-did-not-know-a-charge-on-what-a-purse-took-home) |
| `early-return` | 639792509 | **47** | As at 0dbd236, with 668 orders |
| `dismiss` | 3203217627 | | |
| `spent-load` | 1269755878 | | |
| `old-backup-early-return` | 3391708735 | **47** | The same, with 1,018 |
| `charter-fork` | 3762580076 | | |
| `raised-budget` | 4017622562 | | |
| `lost-mark` | 3317103594 | | |
| `swallowing-relay` | 3087857050 | | |
| `joining` | 3933871391 | | |
| `budget` | 2146343763 | | |
| `long-outage` | 1927944445 | | |
| `three-rotten-logs` | 481832116 | | |
| `three-rotten-stores` | 2398749369 | | |
| `power-cuts` | 2296680871 | | |
| `rot` | 2767701210 | | |
| `full-disks` | 2975419043 | | |
| `false-courier` | 1616791375 | **62** | The drive, as at 967af2e0 |
| `hostile` | 1915815656 | | |
| `stolen-purse` | 2808592312 | | |
| `revoked-keys` | 1223753668 | **26** | The member with no purse, as at 967af2e0 |
| `theft` | 283718407 | | |
| `fork` | 3160864992 | | |
| `two-old-disks` | 3682700178 | | |
| `older-snapshot` | 445542170 | | |
| `slow-copy` | 3704059916 | | |
| `lure` | 2868917726 | | |
| `snapshot` | 2226568990 | **13, 14** | As at 0dbd236 |
| `clerks` | 1739417731 | | |
| `siege` | 3070081571 | | The node held 1,251 MiB at most, and a payment waited 3.6 s at most |
| `steady` | 824160436 | | 80,001 were paid in 20 s, the last 8 ms after the end |
| `market` | 72391347 | | |
| `limbo` | 1760446206 | | |
| `region-budget` | 1439301168 | | Of 350,000 exports 25,340 waited, with 21 MiB free |
| `flood` | 233987837 | | p99 81 ms and median 24 ms, at 4,000 payments a second through the 88 s of the flood |
| `greed` | 3756302858 | | |

So eight promises were reported broken: 13, 14, 26, 43, 47 and 62 by bugs that are open, and 10 and 48 by a fault of the judge. Four are costs: 8, 33, 40 and 41.
Of the other 52, 34 were kept in whole, and 18 in the part that is tried.

### The judge did not know a charge on what a purse took home

A purse held 141 at the backup. In the history that was lost it paid 63 locally, exported 32, and sent the last 46 home. The restored region sent all 141 home.
As [a fix](bugs/a-restored-purse-came-home-twice.md) intends, `--spent-loads` then charged its owner the 78 that had crossed twice, and that repaid the treasury which had stood in.
She ended 32 poorer than she began, which is right, since a restore voids the local payment.

Such a charge is booked under the id of an export that no member made. The judge found no debit for it, took its amount for 0, and objected that 78 had moved.
The seed was not played again.

## ef968b82

The fourth session's first run: all 46 scenarios, with fresh seeds, on eight cores and two light ones at a time. It took 29 minutes, and none was abandoned.
The load was 9 to 441. It says nothing of later commits.

| Scenario | Seed | Broke | |
|---|---|---|---|
| `gale` | 2294365379 | | |
| `storm` | 2202705940 | | |
| `disks` | 147832293 | | |
| `replace` | 2427369588 | | |
| `wrong-leaver` | 204777994 | | |
| `restarting-leaver` | 3164986433 | | |
| `silent-leavers` | 1426916334 | **43** | As at 967af2e0 |
| `rotate` | 762028044 | | |
| `dismiss` | 3590485427 | | |
| `relay` | 491294542 | | |
| `restore` | 260205938 | | |
| `old-backup` | 3341434410 | | |
| `early-return` | 4228557412 | **47** | As at 0dbd236, with 1,186 orders |
| `spent-load` | 1232254839 | | |
| `old-backup-early-return` | 3909803917 | **47** | The same, with 521 |
| `charter-fork` | 2420577848 | | |
| `joining` | 3828688186 | | |
| `lost-mark` | 473798738 | | |
| `swallowing-relay` | 2503205896 | | |
| `raised-budget` | 3614245471 | | |
| `budget` | 3312922684 | | |
| `long-outage` | 3471392647 | | |
| `power-cuts` | 1419108373 | | |
| `full-disks` | 3936008365 | | |
| `three-rotten-logs` | 3399914043 | | |
| `rot` | 348728765 | | |
| `three-rotten-stores` | 552734198 | | |
| `hostile` | 2643860622 | | |
| `slow-copy` | 456585498 | | |
| `false-courier` | 1244994118 | **62** | The drive, as at 967af2e0 |
| `stolen-purse` | 3384974829 | | |
| `theft` | 2269016539 | | |
| `revoked-keys` | 205170310 | **26** | The member with no purse, as at 967af2e0 |
| `fork` | 1269540890 | | |
| `two-old-disks` | 1884789181 | | |
| `older-snapshot` | 866474184 | | |
| `snapshot` | 758607763 | **13, 14** | As at 0dbd236 |
| `lure` | 2459721433 | | |
| `clerks` | 2967138117 | | |
| `siege` | 819352570 | | The node held 1,174 MiB at most, and a payment waited 4.4 s at most |
| `steady` | 1339391637 | | 79,993 were paid in 20 s, the last 5 ms after the end |
| `market` | 607942961 | | |
| `limbo` | 1894241522 | | |
| `region-budget` | 604286441 | | Of 350,000 exports 25,544 waited, with 21 MiB free |
| `flood` | 1933926988 | | p99 89 ms and median 26 ms, at 2,000 payments a second through the 100 s of the flood |
| `greed` | 3669126578 | | |

So six promises broke: 13, 14, 26, 43, 47 and 62, each by a bug that was open. Four are costs: 8, 33, 40 and 41.
Of the other 54, 36 were kept in whole, and 18 in the part that is tried. But a trial broke 32, which the check called kept.

### What the check never sends

It has the faults behind five of the 25 bugs that were open at this commit. The other twenty are shown only by their own tests.
Its members pay no till's code, and refund only local payments. So it cannot see any bug of sales, or of refunds between regions, and its "kept" of 32 says nothing of those.
Nor do they relay a payment, name an era, end an allowance or follow `/live`. No restore uses `--history-later` or `--without`. The verdicts do not name these gaps.

### Trials of sales and refunds

These were drafts on the check's rig, with a checker of their own, against the same program. They are not part of the check.
In each random one, 600 or 900 buyers in three regions have a stall each, with one sale of 15, and deal with nobody else. They pay from home and from purses, refund whole or in parts,
cancel, load, recall and change keys, while links come and go. At the end each pair must hold what it began with, each stall must have kept 0 to 15, a recalled purse must be empty, and the audits must pass.
Where no history is lost, each answer is also held to the histories, and `/live` to its cursor. No bug was planted against the checker.

| Trial | Seed | Broke | |
|---|---|---|---|
| The storm's faults | 3609971908 | | |
| Restarts, rotations and a cure, with nothing lost or forged | 2337331448 | | |
| One restore, with whole refunds only | 3718422364 | | |
| Two restores of one region | 3710101256 | | |
| A rollback | 829584498 | **A sale** | Four were paid twice, from home alone |
| A rollback, and home pays only while its history shows the sale unpaid, as in all below | 2692999323 | | |
| One restore, reopened before its corrections | 1299546821 | | |
| Two regions are restored in turn, and each is reopened early | 2258263515 | **32, a sale**, and 11 and 48 | The last two were the trial's fault: it gave `corrections` too few confirmations, which said so, and never took the last step |
| The same, with every confirmation | 1109253975 | **32, a sale** | |
| The same, at 0f901963 | 2862082284 | **A sale** | A whole refund came back |

Four cases were then scripted. Each showed twice in its run, and not in its control. No money was made or lost in any.

| What happens | The stall keeps | Seed |
|---|---|---|
| Home pays, 10 is refunded, and a restore forgets both. The purse pays before the corrections, which leave the stall 5. The purse's line can still be refunded in full, which breaks 32 | −10 | 1507877466, and 292340831 at 0f901963 |
| A restore forgets a refund of 5. Before the corrections the stall refunds 15, and the purse pays again. That refund comes back whole, though nobody cancelled it | 25 | The same |
| Home pays, a restore forgets it, and home pays again under another id before the corrections. This is [a known bug](bugs/two-other-regions-pay-one-sale-across-a-restore.md), but needs no third island | 30 | 1657089468 |
| With no fault, a member pays a till on her own island from home, and from a purse abroad. [Only the wallet](bugs/a-link-had-a-purse-elsewhere-pay-a-sale.md) prevents that | 30 | 647295378 |

## 0c7d921b to 21e00d18

These are the scenarios that rest on the day's fixes to `corrections`, `confirm`, `excuse`, `backup` and `status`, and the first runs of five new ones. It is not a full run.
All were on twelve cores, at a load of about 80 to 115 where it was looked at, and one at a time but for the first.

| Scenario | Program | Seed | Broke | |
|---|---|---|---|---|
| `spent-load` | 0c7d921b | 2028789285 | | |
| `restore`, `old-backup`, `joining`, `disks` | 0c7d921b | 3105349504, 881971902, 2183222144, 3403898552 | No verdict | Ended by hand within two minutes, since four at a time was more than the machine's share. None had been judged |
| `restore` | 0c7d921b | 1512437886 | No verdict | Ended by hand as it began, to play the changed check instead |
| `restore` | c89ad4c9 | 1431965564 | | From here on, reads are judged at each node |
| `joining` | c89ad4c9 | 3963262807 | | |
| `history-later` | c89ad4c9 | 2685998836 | | The refill exited 0, which was only then made a demand |
| `sales` | c89ad4c9 | 1694693295 | **1, 2, 4, 14, 24, 29** | The judge's fault: it knew no refund between regions, and no `already_paid`. With those two rules, the same record breaks nothing |
| `backup-after-rollback` | c89ad4c9 | 1650496669 | | |
| `forgotten-sales` | c89ad4c9 | 2764998065 | | |
| `sales-paid-again` | c89ad4c9 | 552934390 | **2** | Both open bugs: of a sale of 15, one stall [kept 30](bugs/two-other-regions-pay-one-sale-across-a-restore.md) and one [kept 25](bugs/a-refund-that-follows-a-forgotten-one-comes-back-whole.md) |
| `old-backup` | c89ad4c9 | 966526311 | | |
| `disks` | c89ad4c9 | 3575637811 | | |
| `sales` | 21e00d18 | 2667644361 | | |
| `storm` | 21e00d18 | 1776420473 | | |
| `fork` | 21e00d18 | 4161010127 | | |
| `revoked-keys` | 21e00d18 | 167558872 | **26** | [The open bug](bugs/restore-revives-a-key-at-home.md), for the member who has no purse |

These runs were meant to fail.

| Scenario | Program | Seed | Broke |
|---|---|---|---|
| `backup-after-rollback` | ef968b82 | 935839403 | 46: `backup make` added to the lost history's directory |
| `sales` | ef968b82 | 372360940 | 2 and 32: a stall on the buyer's own island kept 30. Also 4 and 20, only because the check no longer reads that program's certificates |
| `forgotten-sales` | ef968b82 | 2491355808 | 32 |
| `history-later` | c89ad4c9, with node 3 giving no balance for 42 s while it is ready | 1211175016 | 40, by the new rule on reads, and nothing else |

`history-later` has not been played against a program that has the bug for which it was written.

### What changed in the check

They have had [a second reading](changed-tests.md#a-second-reading-of-the-last-sessions-changes), which tightened the last.

| Change | Why it is as strict |
|---|---|
| Five scenarios were added | The older ones keep their steps. `fork` shares two of them, unchanged |
| Each node is asked for a balance every second while the crowd trades | It only adds a demand. It takes no random choice, so seeds mean what they did. A node that says that it is not ready is not judged by it, and nor are other kinds of read |
| A refund of an imported line must be one export to that line's payer, and counts towards 32 unless it comes back | No scenario had sent one. Local refunds are judged as before |
| An export may come back if it pays a sale for which its payee has had that sum from the same member | It applies only to ids that begin with `sale`, which no scenario had used. The scenario itself demands what the stall keeps |

## c308d47c

The round's last run: all 51 scenarios, with fresh seeds, on twenty cores and five light ones at a time. It took 21 minutes, and none was abandoned.
The load was 8 to 73. The judge had been [tightened](changed-tests.md#a-second-reading-of-the-last-sessions-changes) just before, and that page has the three runs of `sales` that tried it.

| Scenario | Seed | Broke | |
|---|---|---|---|
| `wrong-leaver` | 3253340057 | | |
| `restarting-leaver` | 1257123693 | | |
| `replace` | 3599159682 | | |
| `gale` | 1783009649 | | |
| `dismiss` | 3087697839 | | |
| `disks` | 968692556 | | |
| `rotate` | 3353531714 | | |
| `storm` | 1959062865 | | |
| `silent-leavers` | 2962097626 | **43** | As at 967af2e0 |
| `relay` | 2692185609 | | |
| `restore` | 3345714891 | | |
| `early-return` | 2925541313 | **47** | As at 0dbd236, with 1,385 orders |
| `spent-load` | 2481088775 | | |
| `old-backup` | 1584903884 | | |
| `old-backup-early-return` | 3704499520 | **47** | The same, with 1,498 |
| `history-later` | 2124012284 | | |
| `sales` | 1225916814 | | |
| `charter-fork` | 3723897052 | | |
| `raised-budget` | 3440217722 | | |
| `lost-mark` | 3216242661 | | |
| `swallowing-relay` | 2579764384 | | |
| `budget` | 2908125206 | | |
| `long-outage` | 2729486644 | | |
| `joining` | 3354213005 | | |
| `three-rotten-logs` | 3573456939 | | |
| `three-rotten-stores` | 2872948768 | | |
| `power-cuts` | 2269892272 | | |
| `rot` | 3264561463 | | |
| `full-disks` | 3909561503 | | |
| `false-courier` | 1031601256 | **62** | The drive, as at 967af2e0 |
| `hostile` | 370025284 | | |
| `stolen-purse` | 490953429 | | |
| `backup-after-rollback` | 1248684265 | | |
| `revoked-keys` | 3441515835 | **26** | The member with no purse, as at 967af2e0 |
| `theft` | 2696384190 | | |
| `slow-copy` | 4044809473 | | |
| `fork` | 1322777225 | | |
| `two-old-disks` | 1494018974 | | |
| `sales-paid-again` | 3454210841 | **2** | Both open bugs, as at c89ad4c9: of a sale of 15, one stall kept 30 and one 25 |
| `forgotten-sales` | 842072030 | | |
| `older-snapshot` | 2101769760 | | |
| `snapshot` | 1288432086 | **13, 14** | As at 0dbd236 |
| `lure` | 3412424300 | | |
| `clerks` | 2469484020 | | |
| `siege` | 1625949873 | **63** | [A payment waited 13.6 s](#a-besieged-node-kept-a-payment-waiting-again). The node held 1,126 MiB at most |
| `steady` | 3187433627 | | 80,005 were paid in 20 s, the last 6 ms after the end |
| `market` | 2450683319 | | |
| `limbo` | 3395171602 | | |
| `region-budget` | 84341698 | | Of 350,000 exports 28,028 waited, with 22 MiB free |
| `flood` | 3016160792 | | p99 196 ms and median 33 ms, at 4,000 payments a second through the 112 s of the flood |
| `greed` | 3050119154 | | |

So eight promises broke: 2, 13, 14, 26, 43, 47 and 62 by bugs that were open, and 63, which had held in the last six runs of `siege`. Four are costs: 8, 33, 40 and 41.
Of the other 52, 35 were kept in whole, and 17 in the part that is tried. "Kept" speaks only of these scenarios: most open bugs are shown only by their own tests.

### A besieged node kept a payment waiting again

With all nine attacks on 15,000 connections, one payment at the besieged node took 13.6 s, where 12 are allowed. It was told `unavailable`, had no answer for 7 s,
was told `unavailable` three times more, and was then applied after 4.5 s. The node twice failed a probe of its readiness. It applied some other orders throughout,
and recovered while the strangers were still there. The other four answered within about 0.1 s. No answer was wrong, and no node stopped. Each attack alone kept a member waiting for 2.2 s at most.

The fault is the product's, and not the judge's: the record has each attempt. Why the node fell behind was not found, since a record holds no profile. Its memory was well under what
[the earlier bug](bugs/closed-connections-stayed-in-memory.md) took. `httpd` and `lobby` have not changed since ef968b82, where the longest wait was 4.4 s. The load was about 15 to 30.
It looks like the wait of 14 s that was once seen beside a flood, but there was no flood. The lead had moved just before the first attack, so the node was a follower. The seed was not played again.

## Changes to the check

| Change | Why it is as strict |
|---|---|
| A cap and a thaw name the digest of the order that they replace, and not its id | The order's format changed. With the id, `storm` could not lift its cap. Every thaw was refused too, so in the other runs at c5d6ef8 a frozen account stayed frozen |
| It is part of the main module, and `ISLANDLINE` chooses only the program | It still imports only the public packages, which `internal/lab/house` tests |
| Seven scenarios were added, from `clerks` to `hostile` above | The older ones are as they were |
| In `disks`, four nodes without marks no longer have to restart unaided | Promise 41 pays this cost for 13 and 14. The four must each ask for the fifth and not for a `vouch`, and must give no receipt meanwhile. They must then go on after `excuse`, and in a second blackout when the fifth starts. Four or three with marks still get no help |
| `restore` and `old-backup` found their network with a term of 20 s, and wait it out before they lift the fence | The trustees never state that the machines are destroyed, and the verdicts are the same. But the lost machines are now off for longer than the term, so they are held and trade with nobody. `early-return` therefore starts them within it, and keeps the old fault |
| The lost machines' status must say "restored from a backup", and not merely that they are fenced | A hold sets that field too, and would have passed for having heard |
| A purse that is recalled from home must keep exactly the loads that were made after the request, and not nothing | Where the clients' clocks cannot order a load and a request, either order passes, and after a restore so does an empty purse. An order at the purse must still empty it. Two bugs were planted, and `relay` with seed 2392630199 caught both: a recall that takes the later loads, which the old rule passed, and one that leaves a cent |
| `long-outage` and `older-snapshot` were added | They try the hold and `reopen`, and the part of `snapshot` that was fixed. Neither has been seen to fail |

### An independent review of these changes

It read the changes from bc8d564 to 8dcf0a5, and played none of them.

| Change | Verdict |
|---|---|
| The new scenarios, and the digests | They take nothing away. `slow-copy`, `long-outage` and `older-snapshot` have never failed, so they are weak evidence. The short outage in `long-outage` is a restart at once, which does not try the term's edge |
| `excuse`, in place of "any four" | **Softer.** Four nodes without marks had to restart unaided, and now need a person. The first sentence of promise 41 is given up and not kept, so its "kept" is of the new title only. The new rule is held tightly, and regions with marks are asked as much as before |
| The term of 20 s | As strict for 47, but only with `early-return`, which fails as `restore` used to. **Softer in one case:** no scenario now has lost machines trade after a restore from a backup that is older than a replacement and a rotation. `old-backup` did, and broke 34 |
| "Restored from a backup" in the status | Stricter |
| A recalled purse | A different promise, and stricter where it demands that later loads stay. **Softer in one case:** any earlier request may explain a balance, even one that was answered long before. So a second recall passes if it leaves every load since the first, and sends only what else the purse held. As before, a recall that sends nothing is not seen |

### Changes since that review

The next keeper has [read these](#a-second-review).

| Change | Why it is as strict |
|---|---|
| `old-backup-early-return` was added | Lost machines again trade after a restore from a backup that is older than a replacement and a rotation. `old-backup` is as it was |
| A request for a purse explains only one line of its history | Stricter. Once all has settled, each acknowledged request must also have brought its purse down to the later loads, so one that sends nothing is seen. After a restore, where requests are repeated, the rule is the old one |
| Promises 8, 33, 40 and 41 are reported as `COST`, and 41 has its first title again | A fix contradicted their words, so they are never "kept". They are broken by the same things as before. A cost alone does not make the exit status 1 |
| `slow-copy` also demands that the node then follows the log | It only adds a demand |
| `power-cuts`, `siege`, `false-courier`, `steady`, `greed` and `lure` were added | Every promise is now tried, at least in part |
| Orders are sent with their payer's pass (66df4b0), since a receipt now gives the balance only to that | It came with the fix, and the keeper has read it. No judge changed, so every balance is compared as before. But no sound order went without a pass any more, so a story was added in which one does, and must be told no balance |
| Light scenarios are played side by side, each on ports of its own | Their steps, limits and judges are the same. The six that need all the cores are played alone |

### A second review

A keeper who wrote none of fba744a, 828aedd and 5ec5c33 read them, and mended what was soft. Nobody else has read the mends yet.

| What was read | Verdict, and what was done |
|---|---|
| One line for each request for a purse; `COST`; side by side; `slow-copy`; `old-backup-early-return`; `steady` | As strict as before, or stricter |
| `greed` | **Softer than its draft**, which allowed 12 s for all three errands and not for each. Now the slowest of each, added up, must be under 12 s. Signing stays on two cores, but the run is abandoned unless the greedy keep half of their requests with the nodes |
| The scenarios of replacement | **Softened by the product.** They began their faults when a successor was ready, which now means that it votes. They now begin when it first answers a member, as they used to, and it must do so within a minute. None had ever lost disks while both leavers had just gone silent, so `silent-leavers` was added |
| Orders with no pass | Only acknowledgements were searched for a balance. Now a quarter are overdrafts, and refusals are searched too. Such a refusal must be true of some balance that the account may have had |
| `false-courier` | It passed if the notices could not be read at all. Now they must be, by a stranger and by a member, and neither may have a statement or the audit |
| `power-cuts` | On a slow machine its 45 s could end before all four kinds of cut. Now each is played |
| `siege`, `lure` | Left as they are, and weak in one way each. `siege` does not count the connections that it got. `lure` starts afresh after a slow tap, so a very slow machine tries little |

| Other changes | Why it is as strict |
|---|---|
| `revoked-keys` was added | No scenario had tried a revoked key after a restore, so 26 was reported kept beside an open bug |
| `revoked-keys` waits one to three seconds before it asks for the fence's number | It is the wait that `restore` has. The first version was abandoned once without it |
| `corrections` is repeated, for up to 90 s, while it says NOT FINAL | The runbook now asks for that. The last round must exit as the only one had to, and the sums and the audit are judged as before |
| A cap is sent with the treasurer's pass | Its receipt now has a balance, which every retry must repeat |
| 41, 44 and 48 name a part that is untried | They are `vouch --mark-erased`, over 8,192 records at sea, and `--spent-loads` |

### A third review

A keeper who wrote none of 9b68bb9, f9535d7, 03af3c8, d05fb6a, e80804b and 36a45e1 read what they changed in the check. Nobody else has read the mends yet.

| What was read | Verdict, and what was done |
|---|---|
| The second review's mends; the treasurer's pass; `revoked-keys` | As strict as before, or stricter |
| The verdicts | **Too kind.** An abandoned scenario left its promises to be called kept on the word of the others, as 26 was at 8ba907cd. They are now `UNSURE` |
| `corrections`, repeated | **Softer.** It was repeated after a restore too, where NOT FINAL used to fail, and no round but the last had its exit status read. Now only a theft's is repeated, and each round that is not final must fail |
| The wait before a fence's number is asked for | It lets 26 be tried, but passed over the wrong words of `status`. Those have been mended since |
| A stop names keys by their hashes too | As strict. It uses the public format's own test of whether a stop names a key |

| Other changes | Why it is as strict |
|---|---|
| Eight scenarios were added: `spent-load`, `joining`, `charter-fork`, `lost-mark`, `swallowing-relay`, `raised-budget`, `region-budget` and `stolen-purse` | 41 and 48 no longer name a part that is untried |
| A line that bears a reconciliation's id must be one that the trustees' signed order calls for, and no balance is corrected under any other id | Corrections' ids were not judged at all. A key that a reconciliation revokes is now held to that order, where the judge would have looked for a member's |
| A load that came back may be charged in part | Only if the trustees signed such a charge for that load, and then both regions must move by exactly that sum. No older scenario signs one |
| After it broke 48, `spent-load` takes the last step at once, and twice more when nothing is pending | It now waits as the runbook says. The balances that it demands are the same. It then no longer showed that the early round says nothing is wrong, and [now does again](changed-tests.md) |
| `rot`, `full-disks` and `slow-copy` demand more | A closed volume must be mended. Below the floor a payment must wait, and a revocation pass. One copy of the ledger must do, though the log moves on. `slow-copy` kills the leader once that has happened, and not after a fixed time |

### A fourth review

Someone who wrote none of them read the changes from a61b33c8 to a40b8910. Nothing was mended.

| What was read | Verdict |
|---|---|
| `UNSURE`; the new scenarios; the new demands of `rot`, `full-disks` and `slow-copy`; the judge of reconciliations; stops by hash | As strict as before, or stricter. A load that is charged in part is held only to the sum that the trustees signed |
| `spent-load`, after 5e52d5be and a7311948 | Stricter. The early round must say NOT FINAL, and the last must exit 0 |
| `corrections` may say NOT FINAL for a spent load (a7311948) | **Softer.** That is excused in every restore, in `fork` and after a theft, and only `spent-load` ever demands that it ends. The exit status 1 then also hides whatever is left out, disputed or missing. A planted bug that says NOT FINAL for ever among three regions passed `restore` with seed 1673240287. It broke 48 once the scenario took the runbook's last step, and demanded that every region then has nothing to correct |
| Account numbers are drawn (11aea22c, 9aeb8612) | The check did not change, and is as strict. It founds its networks as the runbook says, so it now meets drawn numbers. The forged export in `theft` names payer 1, who no longer exists. No scenario demands that a rollback gives no number out again |

### Planted bugs

Each was planted in 0dbd236, or where it says so in 474f078. A name is that of a patch in `internal/lab/mutants/testdata`.

| Scenario | Seed | Bug | Broke |
|---|---|---|---|
| `power-cuts` | 753037270 | `ack-before-sync` | 1, 40 |
| `long-outage` | 2274533968 | `outage-unnoticed` | 47 |
| `older-snapshot` | 417040518 | `resumed-snapshot-believed` | 13, 14 |
| `false-courier` | 524313632 | `salt-is-nothing` | 62, by the guess as well as the amount |
| `lure` | 4134403273 | `consent-at-once` | 64 |
| `greed` | 1516117185 | `fair-batches-first-come` | 36 |
| `rotate` | 873078689 | A purse heeds only the first request for it | 33, by the new rule |
| `hostile` | 2322158364 | `forged-order-paid` | 2, 25, 29. No bug that stops a node was planted |
| `fork` | 1140460006 | `fork-unnoticed` | 48, 57 |
| `gale` | 657251658 | `follower-reads-stale` | 6, and sixteen more |
| `dismiss` | 1601060594 | `dismiss` does nothing | 40, 43 |
| `market` | 1854311223 | `order-paid-twice`, in 474f078 | 2, 16 and others |
| `wrong-leaver` | 2824620070 | None: 0dbd236 gave the balance to any sender | 25 |
| `wrong-leaver` | 3947446727 | A refusal gives the balance to any sender, in 8ba907cd | 25 |
| `siege` | 2930961684 | No limit on requests, unread bodies or unsent answers, in 474f078 | 63: one attack alone kept a member waiting for 15 s. The node held 1,820 MiB, so **the bound on memory has never been seen to fail** |
| `siege` | 4148827089 | `faulty-streams-uncounted` and `unread-answers-kept` | **Not shown.** It broke 63 only as it does without them. The node held 1,743 MiB |
| `slow-copy` | 1821103542 | No log is kept for a node that is behind | **Missed**, with and without its new demand |
| `rot` | 3198116946 | `rot-is-never-mended` | **Missed.** Nothing outside can tell that two nodes keep rotten files |
| `full-disks` | 1373235179 | `full-disks-take-orders` | **Missed.** It lets a node with a full disk end and be restarted |

`limbo` with `late-cancel-wins` (seed 557156565) made no progress, and was ended by hand with no verdict. No bug was planted for `storm` or `steady`.

These were planted in 5c6d4d60, several in one checkout, and the last in 3983a371. Each catch was told by its evidence.

| Scenario | Seed | Bug | Broke |
|---|---|---|---|
| `lost-mark` | 1683599919 | `vouch-leaves-a-mark-at-large` | 1, 13, 14, 41 and others |
| `spent-load` | 2991331205 | `sums-booked-by-each-draft`, and `sign` forgets its caps | 48, 52, 53 |
| `spent-load` | 3801139512 | `spent-load-stays-at-home` | 48 |
| `stolen-purse` | 766078820 | A purse in doubt can be read | 61 |
| `raised-budget` | 2122865053 | One registrar raises a budget | 35, 59 |
| `charter-fork` | 4087974333 | `rival-amendment-unnoticed` | 54, 57. It was then abandoned, so proofs were held to a stale charter, and 4 and 20 were blamed too |
| `rot` | 2894885223 | `rot-is-never-mended` | 40: the node could not give its history |
| `full-disks` | 1022331076 | `full-disks-take-orders` | 56 |
| `swallowing-relay` | 327114148 | A relay takes what is over its quota for delivered | **Missed.** Everything settled, so the scenario has never been seen to fail |
| `slow-copy` | 2924787742 | `only-the-leader-keeps-the-log` | **Missed** |
| `slow-copy` | 3194763331 | No log is kept for a node that is behind | 40. The same seed passes without it |

No bug was planted for `joining` or `region-budget`.

## A stranded homecoming among other returns

One run of `restore` broke promise 33: a purse sent 9 home with no order, and kept 166. The 9 was a homecoming that the restore had stranded, and it arrived once.
The judge knew that such money leaves again, but only on the very next line. At level 2 it leaves once the whole slice is taken in, and two stranded sales had come back in between.
Our first rule let any homecoming that had come back explain it, and a review found that this would pass a cancelled one. Now only returns may lie between,
and the amount must be that of the homecomings among them from an earlier generation. The kept run passes that.

## A killed node on a nearly full disk

One run of `region-budget`, seed 2806357994, broke promise 40 on a busy machine. With 21 MiB free, node 1 was killed. After 90 s it still waited for room, at entry 4,794 of 11,716, and the run was abandoned.
The run before it had passed, with two nodes killed. Its peers had [trimmed their logs at once](bugs/a-node-killed-for-a-moment-needed-a-whole-copy.md), which is fixed.

## The promises of 0.2.0

A keeper who wrote none of the product added rows 65 to 96, and nine scenarios. Nobody else has read them, or the changes below.

### A fifth review

| What was read | Verdict, and what was done |
|---|---|
| The rule for stranded homecomings (e893a96d) | Stricter than the one before it. Like every earlier form, it also excused a homecoming that bore an order and left money behind. It no longer does. It would still pass one that was cancelled before a restore, but the crowd cancels none |
| The simulation keeps lost machines' clocks (2ac44962) | **Softer than it needed to be.** It excused dates that they reached only after the backup, which no restore can remember. A plain restore now keeps the clocks as of its backup. The stories of recovery, which choose among backups, keep them as of the loss |
| The simulation counts what an empty treasury lends (2ac44962) | **Softer.** It took that sum from the ledger's own lines, and never asked whether the treasury was empty. Each order's loans must now be paid for, unless the treasury held nothing during it. **That rule has not been seen to fail:** a treasury that never pays for its loans passed 175 seeds, so the simulation seldom if ever lends from a full one |
| Rows 1 to 64, against e1dfa224 | None was dropped. **Row 25 had been reworded** to let a registrar read. It has its words back, with a cost, so its verdict is now `COST` |

### First runs

| Scenario | Seed | Broke | |
|---|---|---|---|
| `upgrade` | 3166916694, 3716261948, 3570319366 | 1, 2, 11 and eleven more | The check could not read the purses that the switch had retired, and **neither could their owners.** Read by a registrar, every sum agreed. That bug is fixed, and the check reads them with her key. The judge lets such a purse go home unasked if it keeps nothing, and withhold its balance |
| `odd-node` | 1513571975 | | It took 22 restarts to make the chosen node lead. The others are now slowed for a moment, and the leader hands over |
| `desk` | 2996037038 | Abandoned | The scenario added a revoked key again, which is rightly refused |
| `payrolls` | 2124747387 | 81 | `--resume` asked for `resend` first, and the clerk did not do as he was told. Nothing was paid twice |
| `shops` | 581763028 | 7, 12, 21 | A payer was replayed the refusal that the till's copy had got earlier. The judge looked for that balance only since her own attempt. It now begins at the first copy's, and the kept run passes |

### Bugs planted for the new rows

Several were planted in one checkout, and each catch was told by its evidence.

| Row | Scenario | Seed | Bug |
|---|---|---|---|
| 65 | `odd-node` | 3964806464 | `refusal-needs-no-second-node`. **Missed at first:** the first payment stopped the node before it could refuse the second, so they now go in one batch |
| 65 | `odd-node` | 1090259884 | `dispute-is-forgotten-at-a-restart`, with `majority-of-another-build-is-believed` |
| 66 | `upgrade` | 1799832028 | `ungated-refusal`, among other changes of rule |
| 67 | `upgrade` | 1160067768 | A region that has activated refuses imports until the switch |
| 68 | `debts` | 3164149392 | `debt-never-repaid` |
| 69 | `sales-paid-again` | 1644771514 | `duplicate-stays-with-the-trader` |
| 70 | `stolen-purse` | 1615913759 | `purse-takes-any-listed-key` |
| 71 | `debts` | 1249220157 | `recall-is-said-once`. **Missed at first:** that patch had drifted to another line, and dropped the first telling. It is mended, and the links now stay cut until the fence is lifted |
| 72 | `contradiction`, `sites` | 2264295271, 3421423462 | A follower that is behind is said to have copied. A restore replays only the start of its log |
| 73 | `contradiction` | 967684377 | `follower-contradicted-and-certifying` |
| 74 | `debts` | 1249220157 | With no follower, a freeze is not kept |
| 75, 77 | `sites` | 3421423462 | An old machine answers whoever names the next generation. A rehearsal always fails |
| 76 | `sites` | 3036086647 | Payments need four nodes |
| 78 | `daily-limits` | 1446716305 | Small payments pass the limit |
| 79, 85 | `shops` | 2160802839 | `till-told-balance`. A yes still pays after she has dialled again |
| 80 | `treasury` | 3136032124 | `treasury-spending-uncounted` |
| 81 | `payrolls` | 4031149634 | `resumed-payroll-takes-new-ids` |
| 81 | `payrolls` | 2916236978 | None: the code before its fix paid a file again once every memo was corrected |
| 82, 83 | `desk` | 2165748399 | A registrar reads with no note. A return is a payment, and not a refund |
| 84 | `shops` | 2734249518 | A restart skips the event that was not taken. **Missed at first,** so the shop is now often down when the forwarder dies |
| 86 | `archipelago` | 564930576 | No link is opened but the standing ones |
| 86 | `archipelago` | 203231697 | Cargo is no reason to call. **Missed:** all pairs settled, in 11 s where they had taken 4, and the check sets no bound on that below 90 s |

## Rolls, reports, scans and the charter's cap

`rolls`, `rival-rolls` and `stalls` are the first to try rows 88, 89, 90, 93, 94, 97 and 98. They found no new bug. Rows 87, 91, 92, 95 and 96 are still untried.
Nobody but their author has read these changes.

No run lasts a day, and reports are by days. Moving three clocks would try another promise, so the bookkeeper's computer is given a time zone whose midnight is 15 s away.
A report gives its backup's time only to the second. The judge tries each instant of that second, and demands that one of them fits every account's history.

| Scenario | Seed | Broke | |
|---|---|---|---|
| `rival-rolls` | 3867904862 | 97 | At 8f670363, 561 members were opened twice, and nobody was funded twice: the known bug. A draft whose runs were cut short had missed it |
| `rolls`, `rival-rolls` | 511048335, 1527326264 | 90, 97, 98 | The check took the crowd's invited newcomers for members of the roll, and did not read them all |
| `stalls` | 715784117 | 94 | The check looked for two dead nodes under `node_down`. They are rightly named under `region_at_risk` |
| `rolls` | 3444219043 | 2, 29 | The scenario closed accounts by a command, off the record. It now signs that order itself |
| `rival-rolls` | 3444219043 | | The judge crashed on a restored ledger that was sent only retries. With no new payment asked for, it has no stall to find |

| Row | Scenario | Seed | Planted bug, each caught |
|---|---|---|---|
| 97, 98, 93 | `rolls` | 3850252863 | A corrected balance is funded again. A report's day ends 300 ms late. camt.053 gives debits as credits |
| 90, 98, 93 | `rolls` | 455165490 | A name loses an accent. A name is written as a formula. A statement's day ends 2 s early |
| 89, 93, 94 | `stalls` | 216975319 | `cap-lets-all-through`. A gateway pays a till's code under its session's id. Two dead nodes are not urgent |
| 88, 89 | `stalls` | 3606144909 | A scan denies an account without catching up. A renewal does not begin the count afresh |
| 88 | `stalls` | 216975319 | A scan may be a minute old. **Missed at first,** since that run cut no node off. Every run now does |

## The longer list, and level 3

A new keeper added the 82 further promises, verdicts 96 to 104 and seven scenarios. `upgrade` had still begun at level 1, so nothing tried the step from 5bbbacc2. Nobody else has read these changes, and no bug was planted for them.

**This was no full run.** All were against 37e59e66, up to six at once on four shared cores, at a load of about 500.

| Scenarios and seeds | Broke | |
|---|---|---|
| Before the changes: `restore` 1552957173, `old-backup` 3230947932, `joining` 3535230250, `history-later` 1344453581, `spent-load` 4194800131, `sites` 2075762505, `contradiction` 994132035, `payrolls` 3847178001, `shops` 2995078950, `stalls` 1918010437, `treasury` 3405274263, `desk` 3349015678, `clerks` 1161591130, `debts` 236143135, `daily-limits` 2876764883, `sales` 2522293039, `fork` 2405311429, `lure` 2021487118, `forgotten-sales` 3550257476, `sales-paid-again` 4051927649, `backup-after-rollback` 3015959013, `theft` 4258669133, `stolen-purse` 1286043652 | | |
| `revoked-keys` 957277702 | **26** | [The open bug](bugs/restore-revives-a-key-at-home.md) |
| After them: `forgotten-webhooks` 982896346, `spreadsheets` 3965013458, `statements` 1508905938, `passes` 4271086834, `forgotten-sales` 1137535722, `sales-paid-again` 3388363075, `debts` 2646134892, `restore` 1772590061 | | |
| `safes` 3508326842 | **96** | New. `backup verify` passes a flipped bit in `key-id.json` or in a summary |
| `upgrade` 581589222 | 1, 7 and six more | The judge wanted a line's new `purpose` from old nodes. It now lets a line lack all of its meaning until its region is activated, and the kept run passes |
| `shops` 3686759191, `spent-load` 1818258147, `upgrade-level-1` 993152632 | **40**, and the last **66, 67** | Played side by side. The last two each took no payment for about 17 s, and 71 s later for 32 s. That points to the machine, but **is not shown.** The evidence of `shops`, and for 66 and 67, was not read |
| `registrars` 3969636129 | Not read | Its last step asked every key of a vast range of accounts, and it was ended by hand |
| `registrars` 1921132679 | 90, 101 | The scenario took accounts' numbers to be consecutive, and an ended allowance for a live one. Both are mended |
| `registrars` 1538964122, `forgotten-webhooks` 296146165 | No verdict | A start that was given up, and whose log was overwritten |

The mended scenario: registrars seed 1921132679: broke nothing.
Against 505d9f60, where imports wait after a restore, `debts`, `forgotten-sales` and `fork` were begun: fork seed 1842801593: broke nothing; forgotten-sales seed 209456163: broke nothing.

## `debts` after imports began to wait for corrections

`check/run -seed 1517006604 debts` broke promise 48 in its one run after 593dff58: five exports were pending 90 s after the last payment. It passed twice before.
The likely cause is that the scenario demands settlement before its first round, and imports now wait for that round. That was the cause, and [the wait was replaced](changed-tests.md#the-outside-checks-wait-before-the-first-corrections).

## The last gaps

Eight scenarios and verdicts 105 to 113 try parts of eleven promises that had none. L113, the TypeScript client, still has only its own test. Nobody else has read them, and no bug was planted for them.

| Scenario and seeds | Broke | |
|---|---|---|
| `registrars` 2109058895, at 2cc492d9 | **101** | The product. A hand-over was killed after saving its order to close the account. Run again, it refused that order's twin, and replaced the hint to `resend` with another |
| `travel` 1612784440 and 1742017994, of seven runs | **92** | The product. A wallet that had just opened showed a credited load both in the purse and on its way. In the one run that timed it, that had gone 10 ms later |
| `migration` 919239995 | 105 | The scenario. It paid under an id with no sale's memo, which no wallet does. It now derives both ids as the wallets do |

Four earlier starts of `migration`, and one each of `letters`, `wallet` and `sticks`, were abandoned for the scenarios' own mistakes in commands, files and wording.

`history-later` 3901785896, at cacc1e5e, broke 1, 7 and 29. Before the refill, two reads gave a `refund_received` line with no `about`, and the final history has one.
A trial judge that ignored just that field passed the kept record, so nothing was rolled back and no sum differed. The API's manual allows the omission, but promise 29 says that lines never change. So the judge stays as it is.

## 950f2ead

The full run on the program of 0.3.0: all 79 scenarios, with fresh seeds, on 32 quiet cores. It took 18 minutes, and each was played to its end.
A full run at 2cc492d9 had also broken 11 and 48 (the old wait), 96 and 101. Those hold now.

| Scenario | Seed | Broke | Known as |
|---|---|---|---|
| `silent-leavers` | 748470824 | **43** | [Two disks lost before a dead node's successor votes stop the region](bugs/two-disks-lost-before-a-successor-votes.md) |
| `early-return` | 2261278731 | **47** | [Machines given up for lost still spend, if they cannot know that they were long off](bugs/lost-machines-that-cannot-know-still-spend.md) |
| `history-later` | 2378119016 | **1, 7, 29** | [A refund names no payment until its volume is back](bugs/a-refund-names-no-payment-until-a-refill.md) |
| `old-backup-early-return` | 2677776329 | **47** | [Machines given up for lost still spend, if they cannot know that they were long off](bugs/lost-machines-that-cannot-know-still-spend.md) |
| `false-courier` | 3368108333 | **62** | [A drive gives its bearer the amount of a lone payment](bugs/a-drive-gives-away-a-lone-amount.md) |
| `revoked-keys` | 564781948 | **26** | [A restore brings back a key whose revocation no other region has confirmed](bugs/restore-revives-a-key-at-home.md) |
| `snapshot` | 2437464855 | **13, 14** | [A machine put back with its mark loses payments, if its peers heard nothing since](bugs/resumed-snapshot-among-nodes-that-heard-nothing.md) |

| Verdict | Promises |
|---|---|
| `BROKEN` | 1, 7, 13, 14, 26, 29, 43, 47, 62 |
| `kept` | 2, 3, 4, 6, 9, 10, 11, 12, 16, 17, 20, 21, 22, 23, 24, 27, 28, 30, 31, 32, 34, 35, 37, 42, 46, 48, 49, 50, 52, 54, 55, 57, 60, 70, 73, 84, 98, 101, 111 |
| `part kept` | 5, 15, 18, 19, 36, 38, 39, 44, 45, 51, 53, 56, 58, 59, 61, 63, 64, 65, 66, 67, 68, 69, 71, 72, 74, 75, 76, 77, 79, 80, 81, 82, 83, 85, 86, 88, 89, 90, 92, 93, 94, 96, 97, 99, 100, 102, 103, 104, 105, 106, 107, 108, 109, 110, 112, 113 |
| `COST` | 8, 25, 33, 40, 41, 78 |
| `not tried` | 87, 91, 95 |

These broke nothing: `wrong-leaver` 1601172155, `restarting-leaver` 2983239880, `dismiss` 142304910, `replace` 263656639, `rotate` 72856777, `gale` 2115580890, `disks` 1520924349, `relay` 263526836, `storm` 1783464198, `restore` 2677525562, `spent-load` 1692250020, `old-backup` 282080072, `daily-limits` 1267041710, `sales` 199291632, `upgrade` 371880756, `odd-node` 2646288770, `treasury` 4107782201, `upgrade-level-1` 4144497752, `payrolls` 2187163221, `spreadsheets` 1148686248, `statements` 3238504796, `passes` 1105599453, `safes` 3965080274, `desk` 3791349002, `shops` 3525877310, `raised-budget` 402722312, `sites` 1248275047, `charter-fork` 3738329365, `budget` 1544834485, `stalls` 4073101314, `lost-mark` 828955666, `swallowing-relay` 2526831064, `long-outage` 1217422782, `three-rotten-logs` 1408679585, `three-rotten-stores` 2184109293, `power-cuts` 3210779340, `joining` 3556350268, `rot` 2045285229, `backup-after-rollback` 1946594395, `full-disks` 1851122838, `hostile` 2366437963, `stolen-purse` 2039714757, `forgotten-webhooks` 1759666607, `fork` 247956926, `theft` 465986572, `slow-copy` 2473033962, `debts` 2233417855, `sales-paid-again` 2193005883, `forgotten-sales` 3508174296, `sales-held` 2233403997, `registrars` 3178136031, `two-old-disks` 2964445437, `migration` 3665190987, `letters` 983508547, `eras` 4201665501, `travel` 1815327276, `older-snapshot` 1247772038, `contradiction` 964675950, `passphrases` 3651468433, `sticks` 2566167386, `till` 16842552, `lure` 4007092662, `wallet` 4080226769, `clerks` 2095690404, `archipelago` 3607277083, `siege` 835935596, `steady` 800642989, `market` 4269672539, `limbo` 343721478, `region-budget` 2656848474, `flood` 1230727872, `greed` 3320032064.

## ac5a8200

The first full run since 0.3.0: all 82 scenarios, three at a time on eight cores, beside other scenarios and at a load of 50 to 110. No scenario had gone stale.

| Scenario | Seed | Broke | Known as |
|---|---|---|---|
| `silent-leavers` | 367579369 | **43** | [An open bug](bugs/two-disks-lost-before-a-successor-votes.md) |
| `early-return`, `old-backup-early-return` | 1049754576, 2396210918 | **47** | [A known limit](bugs/lost-machines-that-cannot-know-still-spend.md) |
| `false-courier` | 33457138 | **62** | [An open bug](bugs/a-drive-gives-away-a-lone-amount.md) |
| `dismiss` | 1899232777 | Abandoned | Below |

**`dismiss`** repeats a replacement until one calls for the operator, and allows each a minute over wires with a round trip of 140 ms. One region needed a sixth, when its log was 160 s old.
The successor had applied 1,720 of 2,399 entries when the minute ended, and was still gaining. That fits [the ration of arrears](arrears.md): unless rounds commit in 5 ms, a node needs up to half
as long as it missed. No promise gives a time for it, and no answer was wrong. The scenario was left as it is, so it can be abandoned again.

`snapshot` and `revoked-keys` broke 13, 14 and 26 at 950f2ead, and hold now. Both have since been given a follower, which a region now has by default. Without one,
[the snapshot](bugs/resumed-snapshot-among-nodes-that-heard-nothing.md) and [the revived key](bugs/restore-revives-a-key-at-home.md) are known limits that no scenario plays. So those verdicts now say so, and are at best `part kept`.

These broke nothing: `gale` 2796071413, `disks` 3831593946, `wrong-leaver` 1033829705, `storm` 721221231, `replace` 2693363049, `restarting-leaver` 2343412818, `rotate` 1902909249, `relay` 843828018, `restore` 1020181105, `old-backup` 2733868838, `spent-load` 3493624923, `history-later` 2941182968, `sales` 3373169241, `daily-limits` 3011838786, `upgrade` 2235537459, `upgrade-level-1` 3866420136, `odd-node` 2675964270, `treasury` 3456073257, `sites` 3014168919, `statements` 3068983213, `spreadsheets` 3940727847, `payrolls` 3032776388, `passes` 1049347744, `safes` 1391008919, `desk` 1334099533, `shops` 610729395, `stalls` 1240854575, `rolls` 2791475071, `charter-fork` 689735909, `joining` 2535592658, `lost-mark` 543507746, `swallowing-relay` 3493291561, `raised-budget` 3955180701, `budget` 1853380454, `long-outage` 1219012438, `power-cuts` 3338274385, `three-rotten-logs` 3399222475, `rot` 1853056354, `full-disks` 966861883, `three-rotten-stores` 3484555560, `hostile` 2367681998, `stolen-purse` 110239003, `slow-copy` 232289854, `theft` 1418311919, `revoked-keys` 1240065043, `revoked-abroad` 3926207607, `backup-after-rollback` 2286254582, `fork` 4209963486, `sales-paid-again` 3090908684, `forgotten-sales` 2285886214, `forgotten-webhooks` 2634673871, `sales-held` 2595249193, `registrars` 2705085519, `debts` 865986144, `two-old-disks` 1482426389, `rival-rolls` 3460212840, `contradiction` 1918405619, `snapshot` 1019281304, `older-snapshot` 3335970340, `migration` 1641328948, `letters` 3921644971, `lure` 2439910314, `travel` 223304448, `eras` 3212569126, `till` 1570047046, `passphrases` 743770818, `wallet` 3227035934, `sticks` 2983746438, `clerks` 3404940978, `archipelago` 1837201832, `siege` 3948470503, `steady` 1210753238, `market` 2994681777, `limbo` 1719664265, `region-budget` 2025372537, `flood` 2805508189, `greed` 967425912.

## The promises of 0.4.0

A new keeper, a model that wrote none of that release, added verdicts 116 to 126 and fifteen scenarios. `upgrade` now also passes drives between the two releases and waits for an alarm to cross, and `rolls` adds up the network's report.
Nobody else has read these changes. No bug of the product was found.

The judge was changed in one place for an old rule: a `collect` that is refused for want of funds, or for a freeze, is held to its first row's payer and not to its signer.
The list gave each of the first 95 promises its first verdict, and most of the bad ones were no longer true. It now names the scenarios, and what is known to be broken.

Each scenario was played against a build with a planted bug. Several bugs shared a build.

| Scenario | Seed | The planted bug | Result |
|---|---|---|---|
| `mandates` | 749889419 | A mandate that is given again forgets its periods, and one outlives its key | Broke 116 |
| `midnight` | 1427149463 | Any period can be collected | Broke 116 |
| `suspensions` | 2161142708 | A late request undoes a reinstatement | Broke 117 |
| `spares` | 2286172300 | A third swap is taken | Broke 118 |
| `swapped-backup` | 2743395529 | A restore ignores swaps | Abandoned at the restore, which fails the check but names no promise |
| `health` | 151266530 | An old report replaces a newer | Broke 119 |
| `archive` | 1262406225 | A receipt in a volume that is out of reach is not found | **Missed.** No wrong answer came of it, and why was not traced |
| `archive` | 405617895 | A new drive is not filled | Broke 120 |
| `archived-backup` | 1655166770 | Two histories' volumes have one name | Broke 40 |
| `renewal` | 3717600800 | A new certificate is saved, and not served | Broke 121 |
| `purse-reports` | 1199629091 | Home ignores a report | Broke 122 |
| `long-payrolls` | 1880101815 | A run's stale order is paid | **Missed at first.** Both desks had one file. Each run now has its rows in a new order, and seed 1211729196 broke 123 |
| `languages` | 1713314350 | The Arabic decimal mark is dropped | Broke 124 |
| `silent-nodes` | 2347970688 | The door takes every hedge for an hour old | Broke 125 |
| `silent-wallet` | 3341341244 | The wallet hedges no order | Broke 125. With no hedge at all and that door, seed 3398562612 was abandoned at enrolment |
| `late-orders` | 3125305707 | No order is superseded | Broke 126 |
| `rolls` | 583835641 | The network's report does not miss a region | Broke 115 |

No bug was planted for the new steps of `upgrade`. Four first runs failed by the scenarios' own mistakes:

| Scenario | Seed | Mistake |
|---|---|---|
| `mandates` | 2822902317 | The judge, as above |
| `spares` | 1018349881 | The rig read a swap as an amendment |
| `suspensions` | 626166956 | It demanded that a proposal stay void after its treasurer was reinstated. Each trustee is told, as she signs, that it counts again |
| `languages` | 2140183057 | It expected a catalogue's markup to be shown as text. The node leaves such a file out, and the scenario now demands that |

These broke nothing, against ac5a8200: `archive` 2464646348, `long-payrolls` 1323415406, `purse-reports` 2096797930, `silent-wallet` 2467015366, `renewal` 2647579356, `silent-nodes` 3259805604, `health` 2643696311, `spares` 3969021270, `suspensions` 3275305083, `mandates` 447251454, `languages` 1834972077, `rolls` 1721568452, `upgrade` 188018889, `midnight` 3120635416, `late-orders` 2583505675, `long-payrolls` 963748166.

Nor did these, against 29e335b0: `suspensions` 2344485107, `spares` 2605579327, `mandates` 1048596046, `archive` 3273049534, `late-orders` 221761076, `renewal` 3702276149, `long-payrolls` 985476369, `spares` 2771648690, `archive` 3538423924, `mandates` 583223001, `purse-reports` 1427771219, `suspensions` 178696246, `late-orders` 440179637, `renewal` 58970173, `long-payrolls` 4096896053, `spares` 1359413851, `archive` 803269176, `purse-reports` 486254981, `mandates` 1977922895, `suspensions` 772388764, `late-orders` 1997302009, `long-payrolls` 1146095905, `renewal` 2928075552, `silent-wallet` 1617986671, `silent-nodes` 1555151036, `languages` 2333530563, `midnight` 629281528, `purse-reports` 2309473384, `spares` 590434985, `spares` 3942809403, `archive` 4043775168, `archive` 3480980807, `swapped-backup` 3815882609, `swapped-backup` 38343952, `archived-backup` 3550609969, `archived-backup` 22870739.

[The verdicts on 0.4.0](verdicts.md) have a page of their own.
