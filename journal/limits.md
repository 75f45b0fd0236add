# The limits in detail

[The manual](../docs/limits.md) gives each limit one row. That page had grown to 26 KB, since each fix added its exception, and it quoted runs of code that was gone.
This entry keeps what the rows leave out: the rare conditions, and the figures. A limit that has a test has [a file of its own](bugs/README.md).

## Rare conditions

- **It has never held real money.** It has run only on virtual machines, through splits of minutes. Longer splits are simulated.
  The pages have run in Chromium and Firefox, but on no phone.
- **A region's nodes are trusted.** They may crash, but must not lie. Whoever captures one node has captured its region.
  They can take what is held there, and export money that it never had, up to each destination's cap on inflow.
- **Money in flight waits for its destination.** If that region never answers, no timeout gives the money back.
- **A new region waits for most of the founding regions** to have its amendment. Even so, a fork that added [two regions under one id](bugs/rival-regions-under-one-id-cannot-be-mended.md) (one chance in 65,280) cannot always be mended.
  It stays if they were added at level 1, if both ran because of a false `--held-by` or a restored founding region, or if none of three rivals has a majority.
  A certificate for the loser's treasury that is delivered by hand to the winner before the mend is credited there.
- **Old disks cost a wait.** A payment survives any two old or empty disks. It survives more, as long as one node that acknowledged it has not been rolled back.
  But a disk cannot prove by itself that it is current. Without marks on a second device, a region [waits for all five nodes](bugs/two-old-disks-erased-payments.md) after a blackout, or for an operator to excuse a dead one.
- **A region that was off for over a day waits for its operator,** since it [may have been restored elsewhere](bugs/lost-machines-spent-after-a-restore.md) meanwhile.
  A restored region waits for the trustees' word on its old machines.
- **Trade waits for the backup follower.** [While it is away](../docs/operate.md), nothing settles with other regions and no revocation is confirmed, until an operator gives it up. Local payments go on.
- **An amendment that crosses a swap can stop a region's cargo,** if it changes nodes or withdraws a spare, and fewer than three of the nodes that it names are left. The trustees must then [name the present ones](../docs/recover.md).
  If it withdraws a spare that is in service, it names the dead node again, and the region is one short.
- **Three lost disks stop a region.** A restore forgets what the [backup follower](../docs/operate.md) had not copied, and the region is read-only until the trustees reconcile it.
  Forgotten payments to or from other regions can be corrected from those regions' records. Forgotten local payments cannot.
- **After a loss, a purse's next load may pay its debt.** A purse is in debt if it sent home forged or forgotten money, or went home in two lost histories.
  Its owner has that much extra at home, and may have to load the purse again. Of money that a purse spent twice, home pays no more than it loaded.
- **A restored region pays nobody abroad until their trade is reconciled,** which may take a boat. Nor can such an order be called off meanwhile.
  A forgotten payment's id is then used up again, unless it was made before its region heard of the switch to level 4, or the other region has forgotten it too.
- **A loss can take net inflow past its cap.** A region that is rolled back unawares can fill it once more. A restored one can pass it if its peer loses history before a round of corrections is all booked, or is restored twice and so brings back credits that both had forgotten. It then takes no more.
- **A forged load that the trustees waive stays in its purse,** though that was recalled before the cure. Recall it again.
- **Trustees who cure a rollback as a theft take true payments back.** [Nothing signed tells the two apart](bugs/a-rollback-cured-as-a-theft-took-true-payments-back.md), so in doubt [treat it as both](../docs/recover.md).
- **What lay in a volume that is lost for good is never checked.** [Corrections pass over it](bugs/a-lost-volume-ended-all-corrections.md), no deep audit can run, and each backup says so and exits 1.
  A payment that was credited there [stays pending](bugs/a-credit-stays-pending-if-both-regions-lost-its-slice.md) at a source that has lost its later exports too. The payee has the money.
- **Old data that is moved back after a migration spends the same money.** The old program knows nothing of the new network. See [Going back](../docs/migration.md).
- **Forged money that was spent stays forgiven, if it was corrected at level 1.** It remains in the supply as [held twice](../docs/recover.md). Only a correction after the switch makes it the spender's debt.
- **A retired purse is read only at its old address,** by the current purse's keys. It has no feed.
- **A phone's thief can force a visit to the registrars,** by revoking her last other key at a purse before that hears that his is revoked.
- **A mandate's payee can learn that a balance is below its cap,** by trying smaller sums. A restore from a nightly backup can bring back a mandate that was ended.
- **A report takes as long as a deep audit of the whole history,** whatever its period, and needs the archive.
- **Three wrong clocks that agree** move a region's time, and can make it refuse orders as late. They cannot free or lose money.
- **Enough junk makes a node say "busy"** to honest members too. Connections and memory are shared fairly among addresses, so a stranger can crowd out those behind the same router.
  Under [many attacks at once](fair-shares.md#the-runs), on a busy machine, the slowest reads and payments can take a second or more.
- **Payments are free, and use disk.** An account's [budget](../docs/operate.md) lets it write some 140 GB in a week, while an alarm names it.
  Budgets shrink once heavy writers together, or one other region, have taken half of the free space. An honest firm or a large backlog may then wait until space is freed.
  Thousands of accounts can take that half, and most of the rest in weeks.
- **A daily limit holds in each place apart.** A phone's thief can spend it at home and again in each purse, and all of a purse from before level 2 that has yet to be [retired](../docs/operate.md). A restore can forget a limit. The wallet's PIN is only a check in the page.
- **A plain phone trusts its mobile operator,** which sees PINs and can spend each day's limit. So can whoever runs [the gateway](../docs/security.md). Its token alone can lock any phone.
- **One registrar can lift any daily limit at once,** and read any member's history, on record. A phone number that was filed can never be erased.
- **A restore forgets part of a treasurer's day,** so he can spend that much of the treasury's limit again.
  A top-up tells him the balance of the treasury that asks for it.
- **A thief of three checkpoint keys can [still spend some purses](../docs/security.md):** those of level 1 that are not yet retired, and those of which he has a member's key. He can forge or withhold their freezes and revocations, and read their history.
- **A thief of the follower's key** can claim copies that do not exist, or [stop a region's exports](../docs/security.md) until an operator acts.
- **Whoever has not heard of a dismissal obeys the dismissed.** A quorum of former trustees can amend such a region's or client's charter, and a former operator can `vouch` at such a node.
- **Others can delay payments between regions.** A rich member can use up a cap until the trustees renew it. A leader's stolen key can keep cargo off a relay for up to an hour at a time.
- **The Go client and the command line take a node's certificate for two years after it lapses,** since they cannot tell that from a fast clock. They refuse a node that their charter has replaced.
- **A sale's reference has only 32 bits, and a request never expires.** Among 10,000 random ones, two are alike about once in a hundred. A till counts them, and a shop's own program must [check or count them](../docs/shops.md).
- **A migration's files are not encrypted,** and its history files hold a stream's secret. Destroy those afterwards.
- **Privacy has gaps.** Disks are not encrypted, though [backups](../docs/operate.md) are.
  Officers can fetch regions' totals, and drives carry them. Those [reveal the amount](../docs/security.md) of a lone payment between two regions.
- **No id is ever forgotten,** so every disk grows by 17 bytes for each payment, or 46 for a till's sale.
  Past a billion payments, an id that is not a [dated UUID](../docs/api.md) costs each node [a disk read](cold-start.md).
  So does a sale, past 68 million of them, and [their table](age-at-full-size.md#what-still-grows) is compacted, hashed and backed up again and again.
- **A region's own network needs spare capacity.** At 6,000 payments a second, a network of 100 Mbit/s is half full, and a stall of three seconds [slows payments for nine](repeats.md).
  The Go client limits its retries, but many separate clients could prolong a stall. A gigabit is enough.
- **A flood needs a disk of about 100 MiB/s.** At 60 MiB/s, payments' p99 in the worst ten seconds is [46 to 53 ms](slow-disks.md).
- **A mildly slow leader slows its region** for about five seconds before it hands over. A leader that is frozen, cut off or very slow is
  [replaced within half a second](failure-detector.md), or [later if most nodes are slow](starved-regions.md). On noisy machines that causes a few [needless elections](scale.md#leaders-hand-over-among-equals).
- **Two hundred regions have run only on one machine,** with their data in memory, at 600 payments a second. At rest, an uplink of 128 kbit/s was at most 1.2% full.
  Credits (p99 5.5 s) and the supply have been checked only with a hundred of them running.
  An uplink of 128 kbit/s with cargo for all 199 others [takes over a minute and a half](links-on-demand.md) to reach them.
- **A short, lossy window is not filled.** A backlog uses 74% of 25 s at 128 kbit/s and 5% loss. Headers, loss and the handshake [allow 82%](links-on-demand.md#the-ceiling-checked).
- **A slow uplink is not post-quantum.** At 256 kbit/s or less, links [use X25519 alone](../internal/courier/doc.go). Sealed parcels always do.

## Figures that missed a promise

These were the last known at ac5a8200, and most are of earlier commits. Some were never explained. [The manual](../docs/performance.md) has the release's own.

- **The flood misses its targets,** with phones and with the Go client. So does the processor cost of a phone's payment. On a busy host, a member's wait has also passed the limit of 300 ms. See [the figures](../docs/performance.md).
- **A stall on a busy host ends slowly.** After all five nodes have been frozen for ten seconds, recovery there [misses its target](../docs/performance.md).
- **Phones leave a region little headroom.** With two nodes down, the worst ten seconds had [a p99 of 309 ms](one-handshake.md#the-last-runs), and on a busy host of seconds.
  With two nodes down on [five slower machines](scale.md#old-regions-long-splits-and-two-down), and earlier code, **one phone in sixteen went unanswered,** in a run whose load also fell behind. No money was lost.
  After three times the peak, some members were slow for another 20 s.
  A crowded node serves connections that are under a second old first, so an older one can wait 23 s and then be reset. A phone that alone cannot reach a node gets little of a crowded node's time.
- **One busy node slows a whole flood.** While its members wait, imports only [trickle](../docs/design.md), and three weeks' worth takes about eight minutes.
- **A long flood, or an old region's, is slower.** After 42 million payments, from cold caches, the worst ten seconds had [a p99 of 250 ms](age-at-full-size.md#the-flood-afterwards), against 135 in a new region. An older one has not been timed. After a split of ninety days the last known figure is 1.8 s.
- **An upgrade during a flood is slow.** Its worst ten seconds had [a p99 of 4.6 s](one-handshake.md#the-last-runs). Install at a quiet time.
- **A crush can cost a scan more than twice its length.** A wallet that is turned away waits as long again. One that a full node has dropped [may be answered only after 29 s](return.md#what-was-kept).
- **An old region's start on slow disks is not proven.** The [last known blackout](../docs/performance.md) at 100 million payments was within its target on disks of 4,000 operations a second.
  But that run had only half of its load's backlog, no marks and no backup.
- **A node under a connection flood can be slow.** With 15,000 hostile connections on one node, [the longest wait](door.md#the-siege) is about a second.
  During an import the last known figures are a p99 of 2.3 s and a longest wait of 14 s, with the nodes and their load on eight cores. One cause of those is fixed.
- **A flood of refunds slows the tills.** Under 12,600 refunds from abroad, on three cores, a local sale shows at the till with a p99 of 0.4 to 0.5 s. The cause is not known.
- **Some stalls are unexplained.** A stall of ten seconds has left a region [without answers for 39 s](final-check.md). One flood had a p99 of 736 ms.
  Two floods with the leader killed had [315 and 407 ms](published-figures.md#misses-as-they-were-last-measured-before-that) in their worst ten seconds.

## Bugs that had no test

Models acting as testers had found these, and the manual listed them with no test. A model went through them for the release.

| What they saw | Verdict | How it was checked |
|---|---|---|
| `backup make` fails at one corrupt volume | [Fixed](bugs/a-backup-failed-at-one-corrupt-volume.md) | Test |
| A suspended treasurer's allowances go on | [Fixed](bugs/a-suspended-treasurers-allowances-went-on.md) | Test |
| The wallet does not show a replaced purse | [Fixed](bugs/the-wallet-hid-a-replaced-purse.md) | Test |
| A return misses what a replaced purse repaid | [Fixed](bugs/a-return-missed-what-a-replaced-purse-had-repaid.md) | Test |
| After `restore --with-log` of a backup from below the floor, between the activation of level 4 and its switch, the node must start empty | No longer so. 0.3 stops once, and this release goes on at the next start | `cli.with_log.txtar` |
| With the only operator suspended, nobody can swap a node, make a backup or reopen the region | Any officer can now reopen it. [The rest is meant](suspensions.md) | Reading |
| A return misses a part that was repaid to another account of the payer's | A limit: nobody is told whose a purse is | Reading |
| `--amount-column` refuses whole figures side by side, such as `150,850` | Meant, since they may be one figure. The error says what to do | Reading |
| Firefly III needs `--currency` | Its own rule, and [in the manual](../docs/shops.md) | Reading |
| A payment whose cancel is lost stays pending until the next cargo brings that. Below level 4 so do the up to 4,095 others in its parcel, of which the node keeps 64 MiB for each source. If a drive's cancels are damaged, exports that an earlier load left wait, and so do those for a relay | [Meant](cancels-first.md): an export must not pass its cancel | Reading |
| A relay's damaged control delays its source's exports by a voyage, if the source has since been restored | Left as a limit of the same kind | Not tried again |
| An office that runs 0.2.0 cannot finish a load that has a cancelled export, and says to retry | That release's bug | Not tried again |
| If a migrated node has its old charter put back and loses `data/log`, `migrate import` moves its store aside, and deletes nothing | The bundled 0.3's bug | Not tried again |
| A page of a confirmation must be read in five seconds, and took twice the work from an archive in memory | A limit of speed, which no test may assert | Not tried again |
| Under overload, reads go unanswered for five seconds and more, while payments are decided | Likewise | Not tried again |
