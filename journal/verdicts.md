# The verdicts on 0.4.0

**Every verdict here is of b96cbdbb.** `make check` played all 97 scenarios once, with fresh seeds, and each to its end. It took under 30 minutes on eight cores of a shared machine,
four light scenarios at a time, at a load of 20 to 70. The record has 2,128,867 orders, 280,414 reads and 595 faults. The keeper was a model that wrote none of this release.
[The outside check](outside-check.md#ac5a8200) has the earlier runs, and the bugs that were planted for the new scenarios.

The code was frozen at 03240895. Between the two, only the drills changed, and how `localnet` lays out a demo or a drill, which no scenario uses.
Eight scenarios were still played again on that commit, and broke nothing: `sales` 3007560106, `gale` 1038271010, `mandates` 191166986, `storm` 3968938909, `restore` 545731353, `spares` 512029294, `silent-nodes` 1232980550, `market` 1949113139.

Of 126 promises, 41 are kept, 73 are kept in the part that was tried, 6 have a cost, 3 were not tried, and **3 are broken,** so `make check` exits 1. All three were known.

| Promise | Scenario and seed | Known as |
|---|---|---|
| 43 | `silent-leavers` 3700413231 | [An open bug](bugs/two-disks-lost-before-a-successor-votes.md): the region stops |
| 47 | `early-return` 1023735631, `old-backup-early-return` 4197554922 | [A known limit](bugs/lost-machines-that-cannot-know-still-spend.md): old machines acknowledge payments that the living books lack |
| 62 | `false-courier` 3380089499 | [An open bug](bugs/a-drive-gives-away-a-lone-amount.md): a courier reads one amount |

No scenario plays the other [open bugs and known limits](../docs/limits.md), some of which contradict 13, 14 and 26. Nothing here shows the brief's rates with phones:
15 had pooled clients at 2,000 payments a second, with a p99 of 45 ms in a flood of 20 s, and 125 had a hundred phones a second.

## Each promise

[The list](../check/PROMISES.md) has their words, and [what goes untried](../check/PROMISES.md#what-the-check-cannot-try). A case is one answer, line or step that could have broken the promise.

| | Promise | Verdict | Cases | Scenarios |
|---|---|---|---|---|
| 1 | acknowledged means on a majority, never rolled back | part kept | 2,332,109 | `storm`, `gale`, `disks`, `replace` and 59 more |
| 2 | no payment is lost or applied twice | kept | 2,226,674 | `storm`, `gale`, `disks`, `replace` and 63 more |
| 3 | an export is credited once, where it was sent | kept | 719,910 | `storm`, `gale`, `disks`, `replace` and 47 more |
| 4 | imported or refunded, never both | kept | 726,480 | `storm`, `gale`, `disks`, `replace` and 47 more |
| 5 | no timeout frees an export | part kept | 1,093 | `storm`, `rotate`, `suspensions`, `archipelago` and 2 more |
| 6 | reads see all that was acknowledged | kept | 241,689 | `storm`, `gale`, `disks`, `replace` and 58 more |
| 7 | one commit order | kept | 2,280,474 | `storm`, `gale`, `disks`, `replace` and 59 more |
| 8 | a majority pays through any split | COST | 13 | `storm`, `rotate`, `suspensions`, `charter-fork` and 2 more |
| 9 | an overdraft is refused, never queued | kept | 99,119 | `storm`, `gale`, `disks`, `replace` and 58 more |
| 10 | value is spendable in one region at a time | kept | 717,020 | `storm`, `gale`, `disks`, `replace` and 47 more |
| 11 | all settles, and sums to the supply | kept | 276 | `storm`, `gale`, `disks`, `replace` and 59 more |
| 12 | a node's fault never costs a right answer | kept | 350 | `storm`, `gale`, `disks`, `replace` and 45 more |
| 13 | an old or empty disk catches up first | part kept | 143 | `storm`, `gale`, `disks`, `replace` and 24 more |
| 14 | confirmed data is never lost | part kept | 164 | `storm`, `gale`, `disks`, `replace` and 35 more |
| 15 | 30 million certificates, p99 under 300 ms | part kept | 2,002 | `flood` |
| 16 | 10,000 buyers and a failing leader | kept | 6 | `market` |
| 17 | exports in limbo each end one way | kept | 5 | `limbo` |
| 18 | 4,000 and 60,000 a second, three weeks | part kept | 1 | `steady` |
| 19 | any courier may carry a certificate | part kept | 2,410 | `storm`, `gale`, `disks`, `replace` and 46 more |
| 20 | only a true certificate is credited | kept | 5,925 | `storm`, `gale`, `disks`, `replace` and 46 more |
| 21 | refused is final, and true | kept | 349,704 | `storm`, `gale`, `disks`, `replace` and 59 more |
| 22 | busy and not now did nothing | kept | 178,021 | `storm`, `gale`, `disks`, `replace` and 58 more |
| 23 | one order for each id | kept | 29,333 | `storm`, `gale`, `disks`, `replace` and 59 more |
| 24 | each order of a batch stands alone | kept | 1,900,230 | `storm`, `gale`, `disks`, `replace` and 59 more |
| 25 | only an account's keys spend or read it | COST | 67,874 | `storm`, `gale`, `disks`, `replace` and 58 more |
| 26 | revoked, read-only and frozen spend nothing | part kept | 11,026 | `storm`, `gale`, `disks`, `replace` and 60 more |
| 27 | nothing happens after its deadline | kept | 13,902 | `storm`, `gale`, `disks`, `replace` and 58 more |
| 28 | a first cancel wins, a late one does nothing | kept | 27 | `storm`, `archipelago` |
| 29 | histories are whole, and each line has a cause | kept | 5,090,125 | `storm`, `gale`, `disks`, `replace` and 59 more |
| 30 | a feed brings each line once | kept | 735 | `storm`, `gale`, `disks`, `replace` and 56 more |
| 31 | balance and pending are of one instant | kept | 53,335 | `storm`, `gale`, `disks`, `replace` and 47 more |
| 32 | payrolls are whole, refunds bounded | kept | 14,701 | `storm`, `gale`, `disks`, `replace` and 61 more |
| 33 | a purse is spent away or at home | COST | 3,090 | `storm`, `gale`, `disks`, `replace` and 45 more |
| 34 | allowances stay within their terms | kept | 8,378 | `storm`, `gale`, `disks`, `replace` and 47 more |
| 35 | every node says over_budget | kept | 87 | `raised-budget`, `budget` |
| 36 | no one party hinders a region | part kept | 37 | `region-budget`, `greed` |
| 37 | closed and unknown accounts are not paid | kept | 7,008 | `storm`, `gale`, `disks`, `replace` and 58 more |
| 38 | the command line and pages never pay twice | part kept | 3,887 | `clerks` |
| 39 | wrong clocks lose nothing | part kept | 70 | `storm`, `relay`, `treasury`, `payrolls` and 3 more |
| 40 | nodes heal unaided, and never crash or hang | COST | 30,319 | `storm`, `gale`, `disks`, `replace` and 60 more |
| 41 | any four restart a region, or three with marks | COST | 36 | `disks`, `lost-mark` |
| 42 | nodes are replaced while members pay | kept | 25 | `gale`, `replace`, `wrong-leaver`, `restarting-leaver` and 3 more |
| 43 | two lost disks during a replacement | **BROKEN** |  | `silent-leavers` |
| 44 | keys rotate, in a split too | part kept | 87 | `rotate`, `relay`, `old-backup`, `old-backup-early-return` and 1 more |
| 45 | foreign disks and machines are shut out | part kept | 27 | `disks`, `restore`, `old-backup`, `swapped-backup` and 4 more |
| 46 | a restore holds its backup, and is fenced | kept | 110,026 | `restore`, `old-backup`, `swapped-backup`, `archived-backup` and 9 more |
| 47 | machines given up for lost take no payment | **BROKEN** |  | `early-return`, `old-backup-early-return` |
| 48 | corrections put each export back once | kept | 7,985 | `restore`, `old-backup`, `swapped-backup`, `archived-backup` and 11 more |
| 49 | no order, address or cursor returns after a restore | kept | 52,289 | `restore`, `old-backup`, `swapped-backup`, `archived-backup` and 6 more |
| 50 | lost and damaged drives lose nothing | kept | 30 | `storm`, `rotate`, `restore`, `old-backup` and 10 more |
| 51 | regions that never meet settle by relay | part kept | 113 | `relay`, `swallowing-relay`, `false-courier` |
| 52 | a cap holds exports, and loses none | kept | 6 | `storm`, `spent-load` |
| 53 | sound books pass the audits | part kept | 418 | `storm`, `gale`, `disks`, `replace` and 60 more |
| 54 | no honest halt, no false difference | kept | 690 | `storm`, `gale`, `disks`, `replace` and 59 more |
| 55 | status exits 0 only when healthy | kept | 18 | `storm`, `restore`, `sites`, `sales` and 13 more |
| 56 | a failing disk costs only time | part kept | 73 | `storm`, `relay`, `desk`, `rolls` and 5 more |
| 57 | a fork is found out | kept | 7 | `charter-fork`, `fork` |
| 58 | only a quorum of trustees issues | part kept | 4,936 | `storm`, `gale`, `disks`, `replace` and 58 more |
| 59 | recoveries, invitations and dismissed officers | part kept | 3,943 | `storm`, `gale`, `disks`, `replace` and 59 more |
| 60 | retired keys mint nothing | kept | 2 | `theft` |
| 61 | the cure for stolen keys cures | part kept | 108 | `theft`, `stolen-purse` |
| 62 | couriers cannot read or forge cargo | **BROKEN** |  | `false-courier` |
| 63 | hostile input stops no node | part kept | 57 | `hostile`, `siege` |
| 64 | no other site gets an order | part kept | 820 | `lure` |
| 65 | a node that disagrees stops | part kept | 554 | `odd-node` |
| 66 | two releases give the same answers | part kept | 128 | `upgrade`, `upgrade-level-1` |
| 67 | regions of different levels settle | part kept | 23 | `upgrade`, `upgrade-level-1` |
| 68 | a correction takes all, and the rest is a debt | part kept | 10 | `debts` |
| 69 | the recovery loop ends, with each sale paid once | part kept | 49 | `restore`, `old-backup`, `swapped-backup`, `archived-backup` and 10 more |
| 70 | a region's stolen keys spend no purse | kept | 60 | `stolen-purse` |
| 71 | a recall outlasts a restore | part kept | 2 | `debts` |
| 72 | what was said to be copied is restored | part kept | 13,639 | `sites`, `contradiction` |
| 73 | a region that contradicts its copy exports nothing | kept | 10 | `contradiction` |
| 74 | a forgotten freeze is given again | part kept | 1 | `debts` |
| 75 | who knows of a restore believes no old machine | part kept | 5 | `sites` |
| 76 | a lost building loses nothing | part kept | 9 | `sites` |
| 77 | one command and one signing recover a region | part kept | 7 | `sites` |
| 78 | a thief gets no more than the daily limit | COST | 673 | `daily-limits`, `upgrade`, `upgrade-level-1`, `shops` and 2 more |
| 79 | a relayed order pays once, and hides the balance | part kept | 1,569 | `daily-limits`, `shops` |
| 80 | above its limit a treasury takes two officers | part kept | 335 | `treasury` |
| 81 | a payroll's file pays each row once | part kept | 15,231 | `payrolls` |
| 82 | a registrar reads only on the record | part kept | 261 | `desk`, `rolls` |
| 83 | a mistaken payment is returned once, by its payee | part kept | 116 | `desk` |
| 84 | each line is posted, signed and in order | kept | 1,629 | `shops` |
| 85 | a USSD callback never pays twice | part kept | 712 | `shops` |
| 86 | regions with no standing link settle | part kept | 133 | `archipelago` |
| 87 | phones pay through a flood, on three nodes | not tried |  |  |
| 88 | only a scan's name and state may be old | part kept | 2,722 | `stalls` |
| 89 | the charter's cap, and the disks' shared budget | part kept | 3 | `stalls` |
| 90 | files as people save them are read rightly | part kept | 1,498 | `spreadsheets`, `rolls`, `registrars` |
| 91 | founding and the defaults are safe | not tried |  |  |
| 92 | the pages show each sum once | part kept | 4 | `travel` |
| 93 | shops' requests, client and statements | part kept | 243 | `stalls` |
| 94 | alarms say where, how soon and what next | part kept | 2 | `stalls` |
| 95 | packages install, and older data moves over | not tried |  |  |
| 96 | backups are encrypted, and whole or refused | part kept | 35 | `safes` |
| 97 | a pass lasts a day, and ends with its key | part kept | 2,834 | `passes` |
| 98 | a shop hears of the lines that a restore forgot | kept | 6 | `forgotten-webhooks` |
| 99 | a camt.053 statement is the true history | part kept | 3,883 | `statements` |
| 100 | a plain phone's screen fits one message | part kept | 7,879 | `shops`, `stalls` |
| 101 | an heir gets the account closed and thawed | kept | 96 | `registrars` |
| 102 | a preview or a faulty payroll pays nothing | part kept | 299 | `spreadsheets` |
| 103 | a bundle for support holds no secret | part kept | 9 | `safes` |
| 104 | no sum is rounded, and no memo runs | part kept | 58 | `spreadsheets`, `statements` |
| 105 | a migration keeps all, and settles each export once | part kept | 24 | `migration` |
| 106 | confirmations go by boat, and only to the asker | part kept | 5 | `letters` |
| 107 | a wallet's orders take its PIN | part kept | 14 | `wallet` |
| 108 | an abandoned order is never sent | part kept | 3 | `wallet` |
| 109 | each sale is in just one closing | part kept | 5 | `till` |
| 110 | a till that hears nothing is not Live | part kept | 1 | `till` |
| 111 | an expired order never revives | kept | 33 | `eras` |
| 112 | a key's file is useless without its passphrase | part kept | 5 | `passphrases` |
| 113 | a saved file outlasts a pulled stick | part kept | 62 | `sticks` |
| 114 | a roll opens and funds each member once | part kept | 5,611 | `rolls`, `rival-rolls` |
| 115 | reports agree with the books, at one instant | part kept | 150 | `rolls`, `rival-rolls` |
| 116 | a mandate gives each period once, within its terms | part kept | 669 | `mandates`, `midnight` |
| 117 | a suspended key has no right of office | part kept | 11,531 | `suspensions` |
| 118 | spares take dead nodes' places, in a split | part kept | 20 | `swapped-backup`, `spares` |
| 119 | each region's alarms reach the others' officers | part kept | 3,828 | `upgrade`, `health` |
| 120 | the archive loses nothing, and stops no payment | part kept | 37 | `archived-backup`, `archive` |
| 121 | certificates are renewed with no restart | part kept | 29 | `renewal` |
| 122 | a key revoked at a purse spends nowhere | part kept | 230 | `purse-reports` |
| 123 | a long payroll is approved whole, and paid once | part kept | 45,002 | `long-payrolls` |
| 124 | a language changes no sum and no answer | part kept | 22 | `languages` |
| 125 | phones get round two silent nodes, and pay once | part kept | 2,016 | `silent-nodes`, `silent-wallet` |
| 126 | a late order undoes no newer one | part kept | 61 | `late-orders` |

## Seeds

These broke nothing: `replace` 3763488548, `gale` 489701574, `wrong-leaver` 2406863045, `disks` 3675139168, `restarting-leaver` 1327362800, `storm` 1173564011, `dismiss` 1538513433, `rotate` 452874485, `relay` 3043414630, `restore` 2936480169, `old-backup` 3211026855, `swapped-backup` 2595663352, `archived-backup` 2397334021, `spent-load` 3894322210, `sales` 3387238954, `daily-limits` 1114077035, `history-later` 1271119213, `upgrade-level-1` 2256038145, `odd-node` 2958222997, `sites` 2119726144, `treasury` 725260027, `upgrade` 3638135439, `spreadsheets` 4002923202, `payrolls` 2874899534, `statements` 788343011, `safes` 2922793528, `passes` 3952661011, `desk` 4162940262, `shops` 3674256214, `mandates` 3486709226, `stalls` 1123079760, `rolls` 4145011812, `late-orders` 3635658372, `suspensions` 3344952077, `spares` 4084865144, `archive` 3493574676, `renewal` 726958447, `long-payrolls` 2537436420, `silent-nodes` 307130351, `charter-fork` 3085936322, `joining` 2927721608, `lost-mark` 3742321715, `swallowing-relay` 91778151, `raised-budget` 2526695397, `budget` 2829133295, `long-outage` 2212290390, `power-cuts` 3817536493, `rot` 1627837280, `three-rotten-logs` 654971261, `full-disks` 2226719419, `three-rotten-stores` 2247401933, `hostile` 2568806501, `health` 2041234827, `stolen-purse` 3934639449, `revoked-keys` 1176785259, `theft` 3403799548, `backup-after-rollback` 1479944314, `slow-copy` 36865089, `revoked-abroad` 1848335250, `fork` 1445915716, `forgotten-sales` 1517728143, `sales-paid-again` 3945519300, `sales-held` 1648609546, `debts` 3404238050, `forgotten-webhooks` 3548150757, `registrars` 1822831886, `two-old-disks` 1390046306, `contradiction` 2955292118, `snapshot` 706069163, `rival-rolls` 1983054416, `older-snapshot` 1633706821, `migration` 438653683, `letters` 973408864, `lure` 2974260974, `midnight` 876625072, `wallet` 3912584235, `silent-wallet` 2220290677, `languages` 3458663023, `eras` 30853174, `travel` 1765329172, `passphrases` 754472802, `sticks` 1346937108, `till` 79345424, `purse-reports` 2781276785, `clerks` 3056385109, `archipelago` 2587226896, `siege` 3899742175, `steady` 1405720469, `market` 2361480853, `limbo` 1014147485, `region-budget` 535222079, `flood` 2511441132, `greed` 1603219283.
