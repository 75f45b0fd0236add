# A restore brings back a key whose revocation no other region has confirmed

- Kind: lost data
- State: limit
- Test: `audit.TestAKeyRevokedSinceTheBackupStaysRevoked`, `node.TestAConfirmedRevocationOutlastsARestoreFromTheFollower`, `follower.txtar`, `default_founding.txtar`

## How it showed

Ada, who has no purse abroad, revoked a stolen phone, and her region was then restored from an older backup. Once the fence was lifted, the phone spent her money.

## What caused it

The revocation was only on the disks that were lost. The same holds for a freeze or a recovery, and for a revocation made at a purse whose own region is restored.

## What was tried

Whatever another region was told is now [brought home](restore-revived-a-key-that-a-purse-knew-was-revoked.md), if its confirmation comes before
the fence is lifted. A disk that survives can be salvaged. Members and registrars can make any revocation, freeze or recovery again behind the fence.

The wallet that gave a revocation [gives it again by itself](wallet-let-a-removed-device-return-after-a-restore.md). That helps only if the wallet
is opened before the thief spends, and its own key is in the backup.

**No confirmed revocation, freeze or recovery is lost if the region [waits for its follower](../waiting-for-the-follower.md), and is restored from it.** The order is applied at once, and its receipt is held until the follower has it. The last three tests show that.
**That is the default:** a region is [founded with its follower](../the-follower-in-the-charter.md), and waits for it from each lineage's first entry.
The argument below was once taken to cover this too, because it confused taking an order with confirming it.

## Why no fix is possible

What is left is an order that the backup lacks: one that was never confirmed, or one in a region that was told to go without a follower and has an alarm for it, or whose follower's copy is lost or not used.

A region must take a revocation while it is cut off, since that is when a stolen phone must be stopped too. So it may answer one that is only
on its own disks, and then lose those. Take two histories that differ only in whether Ada revoked the phone after the backup. The backup and
every other region are the same in both. In one the phone's payment must be refused, and in the other it is Ada's own, and must be paid. No rule
can tell them apart.

Ada's own device may remember, but it may be off, lost, or on another island, and a registrar's recovery leaves it no record. To wait for it is to
stop every account until its holder is seen, because a recovery can replace even a sole key. The trustees can do that, by keeping the fence up. To
force it would stop a whole island's local payments until its registrars had met everyone. The same holds for waiting for every region's confirmation in a split.

## Known issue

A restore forgets the revocations, freezes and recoveries that its backup lacks. A region that [waits for its follower](../../docs/operate.md) confirms none that the follower lacks.
Every region does by default. So a confirmed one is lost only if the region had the alarm `no_follower`, or is restored from an older backup than the follower's copy.
Wallets and registrars keep each such order until it is copied, and send it again when they are next used.
A thief can spend between the lifting of the fence and that moment.
A purse's region may bring the revocation back first. Members and registrars must give such orders again before the fence is lifted.
