# Waiting for the follower

*Since this was written, [credits wait too](credits-and-the-follower.md), and so does every order that may take a right away.*

## The problem

Three limits had proofs that left out the backup follower: [a rollback credited twice](bugs/a-rollback-with-no-outage-is-credited-across-a-gap.md), [a revived key](bugs/restore-revives-a-key-at-home.md),
and [a snapshot with its mark](bugs/resumed-snapshot-among-nodes-that-heard-nothing.md). It is the one machine that a fire or a rollback leaves alone. But no local payment may wait for it.

## What was chosen

Checkpoints, statements and confirmations are released, and the receipts of revocations, freezes and recoveries are given, only once the follower has all that the node had applied.

**A region waits from its follower's first whole copy of the lineage, until `backup allow --none`.** The ledger records that, from level 3. [So do the homes](bugs/a-rollback-to-before-activation-was-credited-twice.md), at any level.

| Instead of | Why not |
|---|---|
| Every region waits | One that never had a follower would stop trading at its upgrade, and gain nothing until it bought a machine |
| Waiting from the grant | Exports would stop while someone walks to the other building, and during a first base of hours |
| Going only by the grant in the homes | A node that lost its notes would wait for nobody, and three old nodes would sign anyway |
| Waiting on after a restore | The follower may have burnt too, and recovery needs revocations and cargo. So a second fire before its new copy is covered only by `resend` |
| A timeout, after which the region goes on | A rollback during a long absence is the very case |

## What the critiques changed

Two models acting as testers attacked the designs on paper.

| Their point | Answer |
|---|---|
| A shorter checkpoint lets an export pass its cancel | Only the present one is signed. It is signed first and released later, since nodes sign only their newest statement |
| Leaders would hand over for ever, and links would fall | This wait earns no penalty, and a link goes on with notices and relayed cargo |
| A drive could still take notices and relayed cargo | Not built. A load fails whole, and says why |
| A trimmed entry is not compared | They thought that the next base would show it, but that is compared only with the last base. So the follower keeps a keyed hash of the history's last page, which any later node can check. It is used only where the log cannot tell, so that a node whose ledger differs seldom raises a false alarm |
| A new or emptied follower vouches for anything | True, and left. The manual warns of it. The sealed grant shows only a rollback to before its sealing |
| `recover` takes a nightly backup without a word | Left, and so the wallets' lists and `uncopied/` stay. Regions with no follower need them anyway |
| A plain "unknown" would make the command line forget more | The code `not_copied` says that the order is in force, and when. The command keeps it in `uncopied/`. It has no receipt, which an older command would take for a refusal |
| Replays and look-ups confirm too | They wait. Reads do not, and a second revocation is refused as before |
| Closing, withdrawing an invitation and lowering a limit also protect | Left. They are confirmed at once, as payments are |
| Waiting holds the node's slots | For two seconds at most, and not at all once the follower has been silent for ten |
| A follower of the last release vouches for less | Left. Upgrade it with the nodes |

An entry's hash covers that entry and the chain of terms. Two histories in one term pass for one if they have the same entry at the follower's last index, to the millisecond.

## A follower that is behind

At first each request waited for all that the node had applied, and each retry began afresh. A busy region never gets there with a slow follower.

| Option | Verdict |
|---|---|
| Wait longer | Chosen for loads and statements. A link would do nothing else meanwhile, and a short window would send nothing |
| Keep the oldest withheld checkpoint, and release it when the follower passes it | Chosen for links, which already send under older checkpoints and hold back an export whose cancel is not certified |
| Tell an order's entry by its time | The region's time can be put back |
| Store the entry's index in each receipt | A new format, and bytes for every payment |
| Remember where the history ended at two recent entries | Chosen. It is lost at a restart, so `not_copied` says only that the order is not known to be copied |

## Elections

The other critique said not to ask the follower before an election, and to demand a fourth node after a reboot. That would stop a majority with two nodes dead, so it was not built.
The nodes do not ask. But one that has no leader, and is shown an entry, helps to elect no log that lacks it. Raft would elect no such log among current disks.

| Their point | Answer |
|---|---|
| Its request needs a leader | The entry is read before that barrier |
| After a power cut it is ahead of every commit index | It is compared with the end of the candidate's log |
| Its key could stop local payments | The entry bears the nodes' MAC, and one from a history that the region has left is ignored |
| It may be dark, or a moment behind, and a paused leader needs no election | True. That is what is left of the limit |

If all five have been in touch for five seconds and none has the entry, they elect, and the contradiction is reported as before. Waiting would save nothing.

On five processes, with one put back and two off, the payment was kept in both runs with the follower running, and lost in the run without it.

## What it costs

- With ten idle nodes on three cores, the median of 15 `account freeze` commands took 97 ms, and 50 with no follower. From `pay` to the credit abroad took 102 ms, and 62.
- While the follower is away, nothing settles with other regions, and a freeze does not reach its purses. So too once the operator who allowed it leaves office.
- An inheritance stops at its freeze until the follower is back.
- A region that was rolled back whole, and has a node down, elects nobody until that node is started or [excused](bugs/the-followers-word-stopped-payments-with-no-way-out.md), or the region is restored from the follower.
