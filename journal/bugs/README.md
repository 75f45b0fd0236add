# Bugs

One file for each bug of the correctness round: how it showed, what caused it, how it was fixed, what that cost, and which test shows it.
An open bug's test is [expected to fail](../../internal/lab/knownbug/knownbug.go), and it is one of the [known issues](../../docs/limits.md#known-issues).
A limit is a bug that no design can remove. Its test too is expected to fail, and it is one of the [known limits](../../docs/limits.md#known-limits).
A bug that is partly fixed has a file for each part. Earlier bugs have [a line each](../bugs.md).

| Kind | Fixed | Open | Limits |
|---|---|---|---|
| Money or keys lost, doubled or taken | 219 | 3 | 7 |
| Wrong answers | 388 | 2 | 2 |
| Crashes, hangs, and what stays stuck | 199 | 8 | 0 |
| Security | 115 | 4 | 2 |
| Under load | 59 | 1 | 0 |
| Checks that excused too much | 33 | 0 | 0 |

## Money or keys lost, doubled or taken

**Open**

- [A thief's key outlasts a restore that forgot the purse](a-thiefs-key-outlasts-a-restore-that-forgot-the-purse.md)
- [A sale that the first pages paid can be paid again from the other account](an-unfiled-sale-is-paid-again-from-the-other-account.md)
- [Old twin mandates can both be collected](old-twin-mandates-can-both-be-collected.md)

**Limits**

- [A payroll is paid again under a second name, after six days](a-payroll-under-a-second-name-is-paid-again.md)
- [A rollback that shows no outage is credited across a gap](a-rollback-with-no-outage-is-credited-across-a-gap.md)
- [A small round total passes for a member](a-small-round-total-passes-for-a-member.md)
- [Machines given up for lost still spend, if they cannot know that they were long off](lost-machines-that-cannot-know-still-spend.md)
- [A restore brings back a key whose revocation no other region has confirmed](restore-revives-a-key-at-home.md)
- [A machine put back with its mark loses payments, if its peers heard nothing since](resumed-snapshot-among-nodes-that-heard-nothing.md)
- [Rot is called copied until it is read](rot-is-called-copied-until-it-is-read.md)

**Fixed**

- [A backup of another history pruned the only copy of the lost one](a-backup-of-another-history-pruned-the-lost-one.md)
- [A clock that went back moved a purse's spending across the cure](a-clock-moved-spending-across-the-cure.md)
- [A confirmed recall or confinement was forgotten by a restore](a-confirmed-recall-or-confinement-was-forgotten.md)
- [A contradicted region called a freeze copied](a-contradicted-region-called-a-freeze-copied.md)
- [A corrected balance of nothing was paid twice](a-corrected-balance-of-nothing-was-paid-twice.md)
- [A corrected payroll of the last release was paid again](a-corrected-payroll-of-the-last-release-is-paid-again.md)
- [A correction took back more of a sale than the trader had kept](a-correction-took-back-more-of-a-sale-than-the-trader-kept.md)
- [A correction refunded a sale's only lasting payment](a-corrections-refund-left-the-trader-unpaid.md)
- [A credit from abroad went back to its payer after a restore](a-credit-from-abroad-went-back-after-a-restore.md)
- [A cure made a purse forget a revocation, and a restore brought the key back](a-cure-made-a-purse-forget-a-revocation.md)
- [A cure of the other purse's region had a member repaid what she still had](a-cure-of-the-other-purses-region-repaid-what-she-had.md)
- [A daily limit was spent twice after clocks were put right](a-daily-limit-was-spent-twice-after-clocks-went-back.md)
- [A day's wait freed a restored region while its old machines still paid](a-days-wait-freed-a-region-whose-old-machines-still-paid.md)
- [A first restore never charged what a purse had taken home](a-first-restore-never-charged-what-went-home.md)
- [A phone's first visit after a migration paid a sale twice](a-first-visit-after-a-migration-paid-a-sale-twice.md)
- [Below level 3, a first visit after a migration names no sale](a-first-visit-at-level-2-names-no-sale.md)
- [A first wallet's second payment of a sale was never given back](a-first-wallets-second-payment-was-never-given-back.md)
- [A follower went on under a bare mount point](a-follower-went-on-under-a-bare-mount-point.md)
- [A follower with two rotten files vouched for a rollback](a-follower-with-two-rotten-files-vouched-for-a-rollback.md)
- [A follower's bare state passes as a nightly backup](a-followers-bare-state-passes-as-a-nightly.md)
- [A follower's base stayed without history](a-followers-base-stayed-without-history.md)
- [A forged load hid a purse that its home later forgot](a-forged-load-hid-a-forgotten-purse.md)
- [A forged load that went home is kept, if level 1 corrected it](a-forged-load-that-level-1-corrected-is-kept.md)
- [A forged load that level 1 could not take back was kept, if the purse's region had been restored](a-forged-load-that-level-1-spared-outlived-a-restore.md)
- [The purse of a forgotten account cannot be recalled or recovered](a-forgotten-accounts-purse-cannot-be-recovered.md)
- [A forgotten payment abroad is paid again if it is signed afresh under its old id](a-forgotten-export-signed-afresh-is-paid-again.md)
- [A forgotten daily limit could not be set again behind the fence](a-forgotten-limit-could-not-be-set-behind-the-fence.md)
- [A refund that home forgets is not collected from a purse that has gone home](a-forgotten-refund-is-not-collected-from-a-purse-that-went-home.md)
- [A frozen member hid the freeze, by a revocation behind the fence](a-frozen-member-hid-the-freeze-from-a-restore.md)
- [A half-copied follower passed as a nightly backup](a-half-copied-follower-passed-as-a-nightly.md)
- [A hand-over that was run again confirmed what the follower lacked](a-hand-over-run-again-confirmed-what-the-follower-lacked.md)
- [A phone that she kept is revoked by her own removal of another](a-kept-phone-is-revoked-by-her-own-removal.md)
- [A key that a removed phone added still spends](a-key-added-by-a-removed-phone-still-spends.md)
- [A kill and then a pulled stick lost both versions of a file](a-kill-and-then-a-pull-loses-both-versions.md)
- [A late USSD callback paid what was called not paid](a-late-callback-paid-what-was-called-not-paid.md)
- [A late stamp hid a long outage, and lost machines spent](a-late-stamp-hid-a-long-outage.md)
- [A line of totals was funded as a member](a-line-of-totals-was-funded-as-a-member.md)
- [A load dropped a kept recall](a-load-dropped-a-kept-recall.md)
- [A load that was spent twice was repaid only by the next](a-load-spent-twice-waits-for-the-next.md)
- [A long purse was charged a forgery that it had just refunded](a-long-purse-was-charged-a-forgery-that-it-had-refunded.md)
- [A stolen phone came back, if the loss of history also made its region's keys void](a-loss-that-voided-keys-revived-a-stolen-phone.md)
- [A lost end of the follower's log passed for a torn one](a-lost-end-of-the-followers-log-passed-for-a-torn-one.md)
- [A region that had lost one old volume could never confirm](a-lost-volume-ended-all-corrections.md)
- [A lowered mandate left its twin in force](a-lowered-mandate-left-its-twin-in-force.md)
- [A machine that booted from a snapshot was believed, though its hypervisor said so](a-machine-booted-from-a-snapshot-was-believed.md)
- [A mandate's end stopped at its twin](a-mandates-end-stopped-at-its-twin.md)
- [A member who works with a thief doubles her purse](a-member-who-works-with-a-thief-doubles-her-purse.md)
- [A payment whose memo ended in brackets held no row](a-memo-in-brackets-held-no-row.md)
- [A migration revived the orders that an old restore had voided](a-migration-revived-voided-orders.md)
- [A new archive drive counted before it was filled](a-new-archive-drive-counted-before-it-was-filled.md)
- [A newer key cannot read a replaced purse](a-newer-key-cannot-read-a-replaced-purse.md)
- [A paid payroll was paid again under its id, with its period respelt, or after wrong clocks](a-paid-payroll-was-not-recognised.md)
- [A proposal that had been paid was called lapsed after a restore](a-paid-proposal-was-called-lapsed.md)
- [A part that was repaid to the payer's other account was returned again](a-part-repaid-to-another-account-was-returned-again.md)
- [A patch dropped the counts of budgets, and called the store mended](a-patch-dropped-the-counts-of-budgets.md)
- [A payment that was repaid by hand was returned too](a-payment-repaid-by-hand-was-returned-too.md)
- [A payment that was taken back, and given again, ignored its refund](a-payment-taken-back-and-given-again-ignored-its-refund.md)
- [A payment was made beside its own proposal](a-payment-was-made-beside-its-own-proposal.md)
- [A payroll whose period is corrected is paid again](a-payroll-whose-period-is-corrected-is-paid-again.md)
- [Another region's word took money from a member's home account](a-peers-word-took-money-from-a-home-account.md)
- [A proposal whose answer was lost was made again after its approval](a-proposal-in-doubt-was-made-again.md)
- [A proposal that races a payroll under another name pays it again](a-proposal-that-races-a-payroll-pays-it-again.md)
- [A purse takes a key that was revoked first](a-purse-takes-a-key-that-was-revoked-first.md)
- [A refund of a stolen payment whose refusal was forged was kept twice](a-refund-after-a-forged-refusal-was-kept-twice.md)
- [A refund forged to another account hid a theft](a-refund-forged-to-another-account-hid-a-theft.md)
- [A refund in doubt across a rollback paid another buyer](a-refund-in-doubt-outlived-a-rollback.md)
- [A refund that was made again cost the trader the whole price](a-refund-made-again-cost-the-whole-price.md)
- [A refund of a payment that had gone back made money](a-refund-of-a-payment-that-had-gone-back-made-money.md)
- [A refund that overtook the refusal of its payment was held twice](a-refund-that-overtakes-a-refusal-is-held-twice.md)
- [A forgotten refund was charged though neither region listed its payment](a-refund-was-charged-though-nobody-listed-its-payment.md)
- [A reinstatement revived a payroll that had been paid meanwhile](a-reinstatement-revived-a-payroll-that-was-paid.md)
- [A renamed and corrected payroll was paid again](a-renamed-and-corrected-payroll-was-paid-again.md)
- [Repeating a recovery that the last release began moved the live ledger](a-repeated-recovery-of-the-last-release-moved-the-live-ledger.md)
- [A revocation that a purse learnt from a restatement was not remembered](a-restated-revocation-was-not-remembered.md)
- [A restore gave a second daily limit](a-restore-gave-a-second-daily-limit.md)
- [A restore gave a treasurer a second daily limit](a-restore-gave-a-treasurer-a-second-limit.md)
- [A restore or a rollback forgot the follower's grant](a-restore-or-rollback-forgot-the-followers-grant.md)
- [A restore with the log discarded another history](a-restore-with-the-log-discarded-another-history.md)
- [A restored purse came home twice](a-restored-purse-came-home-twice.md)
- [A retired purse's history was shut to its owner](a-retired-purses-history-was-shut-to-its-owner.md)
- [A refund that was retried in a new purse paid another buyer](a-retried-refund-paid-another-buyer.md)
- [`pay --id` paid a second time after a restore](a-retry-by-id-paid-again-after-a-restore.md)
- [A retry from a replaced purse paid again](a-retry-from-a-replaced-purse-paid-again.md)
- [A return missed what a replaced purse had repaid](a-return-missed-what-a-replaced-purse-had-repaid.md)
- [A return was checked only as its screen opened](a-return-was-checked-only-as-its-screen-opened.md)
- [A row that had come back was paid twice after a restore](a-returned-row-was-paid-twice-after-a-restore.md)
- [A revocation was dropped, if an earlier record of its slice halted the stream](a-revocation-behind-a-halt-was-dropped.md)
- [A roll funded again what a forgotten account had spent abroad](a-roll-funded-a-forgotten-account-again.md)
- [A roll paid beside a waiting payment by hand](a-roll-paid-beside-a-waiting-payment-by-hand.md)
- [A roll took a whole sum for a debt](a-roll-took-a-whole-sum-for-a-debt.md)
- [A roll took the thousands of a balance for an address](a-roll-took-the-thousands-of-a-balance-for-an-address.md)
- [A rollback that was cured as a theft took true payments from their payees](a-rollback-cured-as-a-theft-took-true-payments-back.md)
- [A rollback to before the follower's operator was not stopped](a-rollback-past-a-new-operator-was-not-stopped.md)
- [A rollback to before the activation was credited twice](a-rollback-to-before-activation-was-credited-twice.md)
- [A rollback to before the first order raised no alarm](a-rollback-to-before-the-first-order-raises-no-alarm.md)
- [A freeze was lost, if the home that forgot it spoke before the confirmation was made](a-rolled-back-home-thawed-the-purse-that-knew-of-a-freeze.md)
- [A disk that was rolled back to the middle of a refill rejoined without counting copies of history](a-rolled-back-refill-skipped-the-count-of-copies.md)
- [A rotten manifest had a start delete sound volumes](a-rotten-manifest-had-a-start-delete-sound-volumes.md)
- [A rotten node gave up a log that nobody could check](a-rotten-node-gave-up-a-log-that-nobody-could-check.md)
- [A rotten node gave up another history, and raised no alarm](a-rotten-node-gave-up-another-history.md)
- [Recovery ended while the refund of a sale that was paid twice was at sea](a-round-was-final-while-a-duplicates-refund-was-at-sea.md)
- [A rounded-up repayment was returned again](a-rounded-up-repayment-was-returned-again.md)
- [A crash before one mark let an old copy of a machine pass for current](a-run-went-on-after-a-crash-had-cut-its-mark-short.md)
- [A sale on a till changed its id at an upgrade, and could be paid twice](a-sale-changed-its-id-at-an-upgrade.md)
- [A sale that level 1 corrected could be free after a second loss](a-sale-corrected-at-level-1-is-free-after-a-second-loss.md)
- [A sale that another peer's credit returned to a robbed purse was repaid too](a-sale-that-another-peers-credit-returned-was-repaid-too.md)
- [A sale could be paid again after a migration](a-sale-was-paid-again-after-a-migration.md)
- [A thief's payment went back to a purse, and was repaid too](a-sale-went-back-to-a-purse-and-was-repaid-too.md)
- [A salvage dropped a whole log for one bad record](a-salvage-dropped-a-whole-log-for-one-bad-record.md)
- [A saved or sleeping payroll was paid again after a colleague had finished it](a-saved-or-sleeping-payroll-was-paid-again.md)
- [A saved row abroad escaped the outbox's guard](a-saved-row-abroad-escaped-the-outboxs-guard.md)
- [A scanned code and a typed one paid one sale twice](a-scanned-and-a-typed-code-paid-one-sale-twice.md)
- [A second hand-over to the same key succeeded, and revoked nothing](a-second-hand-over-revoked-nothing.md)
- [A second import moved a live ledger aside](a-second-import-moved-a-live-ledger-aside.md)
- [A stolen phone came back, if its region was restarted twice before the corrections](a-second-restart-revived-a-stolen-phone.md)
- [A second revocation spares the thief's key after a restore](a-second-revocation-spares-the-thiefs-key.md)
- [Entries from a rotten log elected a leader under a replaced membership](a-sequel-elected-a-leader-under-a-replaced-membership.md)
- [A short code took ten times the price](a-short-code-took-a-slipped-point.md)
- [A load that a forgotten purse had spent went back to its payer](a-spent-load-goes-back-to-its-payer.md)
- [A mark that was left behind proved an old disk, after its node went on by a vouch](a-stale-mark-outlives-a-vouch.md)
- [A thaw gave an account back to the thief who had buried his revocation](a-thaw-revived-a-buried-revocation.md)
- [A thaw gave an account back to the key that a forgotten recovery had replaced](a-thaw-revived-a-key-that-a-stop-had-spared.md)
- [A theft from a very long purse was not worked out](a-theft-from-a-very-long-purse-is-not-worked-out.md)
- [What a thief paid into a member's other purse was repaid](a-theft-into-her-other-purse-was-repaid.md)
- [A theft from a purse is not repaid if a restore lost its evidence](a-theft-is-not-repaid-if-a-restore-lost-its-evidence.md)
- [A thief buried his revocation under others, and a restore brought his key back](a-thief-buried-his-revocation.md)
- [A thief's payment that a restore forgot was charged to the purse's owner](a-thiefs-forgotten-payment-was-charged-to-the-member.md)
- [A thief's payment was miscounted if a correction also moved its sale](a-thiefs-payment-was-miscounted-if-a-correction-moved-its-sale.md)
- [A thief's payment of a sale was repaid, and then refunded by a correction](a-thiefs-sale-was-repaid-and-refunded.md)
- [A third region's void refund is not collected from a purse that has gone home](a-third-regions-void-is-not-collected-from-a-purse-that-went-home.md)
- [A trader's refund of a stolen payment was repaid too](a-traders-refund-of-a-stolen-payment-was-repaid-too.md)
- [A treasurer who was dismissed before the switch keeps his allowance](a-treasurer-dismissed-before-the-switch-keeps-his-allowance.md)
- [A refund that level 1 had made void stayed void when its payment stood again](a-void-refund-stayed-void-when-its-payment-stood-again.md)
- [A void refund was not collected from a purse that had gone home](a-void-was-not-collected-from-a-purse-that-went-home.md)
- [A wallet called a standing payment undone, and paid it again](a-wallet-called-a-standing-payment-undone.md)
- [A wallet forgot a removal that it had shown](a-wallet-forgot-a-removal-that-it-had-shown.md)
- [A payroll whose every sum and memo is corrected is paid again](a-wholly-corrected-payroll-is-paid-again.md)
- [An allowance outlasts the key that set it](an-allowance-outlasts-the-key-that-set-it.md)
- [An answer about a corrected credit named no purse](an-answer-about-a-corrected-credit-named-no-purse.md)
- [`excuse` lost a payment with no alarm](an-excuse-can-lose-a-payment-with-no-alarm.md)
- [An old excuse let two old disks erase a payment](an-excuse-outlived-its-occasion.md)
- [An import on a home from before the migration moved a live ledger aside](an-import-on-an-old-home-moved-a-live-ledger.md)
- [An old charter hid proposals, and a row was paid twice](an-old-charter-hid-proposals.md)
- [A payroll that the last release sent under `--id` could pass for a payment by hand](an-old-payroll-can-pass-for-a-payment-by-hand.md)
- [An old payroll whose memos end in brackets was paid again](an-old-payroll-with-bracketed-memos-was-paid-again.md)
- [A payroll of the last release with no mark was paid again once corrected](an-old-payroll-with-no-mark-was-paid-again.md)
- [A payroll that the last release saved under `--id` was paid after its run](an-old-saved-payroll-can-be-paid-after-its-run.md)
- [A refund that gave no time outlived a rollback](an-undated-refund-outlives-a-rollback.md)
- [Another phone paid again what a first visit after a migration had paid](another-phone-paid-a-first-visits-sale-again.md)
- [`backup make` passed a rollback that forgot only an amendment](backup-make-passed-a-rollback-of-an-amendment.md)
- [A cure for stolen keys freezes the purse of a forgotten account](cure-freezes-a-forgotten-accounts-purse.md)
- [A mistaken vouch overruled the logs, and erased a payment](false-vouch-overruled-the-logs.md)
- [A forged payment that is given back after the cure is taken again](forgery-refunded-after-the-cure-is-taken-again.md)
- [The purse of a forgotten account was frozen for good](forgotten-accounts-purse-frozen.md)
- [An account and its travel purse could each pay the same payroll at once](home-and-a-purse-each-pay-one-run.md)
- [Home declines a revocation once its signer is confined](home-declines-a-revocation-once-its-signer-is-confined.md)
- [Home pays the debt of a thief's purse, if it once booked his load](home-pays-a-thiefs-purse-whose-load-it-booked.md)
- [Known rot was forgotten at a restart](known-rot-was-forgotten-at-a-restart.md)
- [A long absent node gave up the only record of a forgotten history](long-absent-node-loses-the-other-history.md)
- [Machines given up for lost spent what the restored region had spent](lost-machines-spent-after-a-restore.md)
- [A mark on the data's own disk proved an old image current](mark-on-the-datas-own-disk.md)
- [A top-up or a purse left a region that was unreconciled](money-left-a-region-that-was-unreconciled.md)
- [Named runs first had five gaps](named-runs-first-had-five-gaps.md)
- [A second device was offered a namesake's account](new-device-took-a-namesakes-account.md)
- [An older tab destroyed the device's new key](older-tab-destroyed-a-key.md)
- [One lost volume kept the rest from the follower](one-lost-volume-kept-the-rest-from-the-follower.md)
- [One new key in a restart had true payments taken back as forgeries](one-new-key-made-true-payments-forgeries.md)
- [One slow clock hid a long outage, and lost machines spent](one-slow-clock-hid-a-long-outage.md)
- [One small ward hid every later total](one-small-ward-hid-every-later-total.md)
- [One treasurer's cent kept a member from her balance](one-treasurers-cent-kept-a-member-from-her-balance.md)
- [A pulled stick lost both the old file and the new](pulled-stick-lost-both-versions.md)
- [`recover` kept a draft that lacked a waiver or a cap](recover-kept-a-draft-that-lacked-a-flag.md)
- [`recover` kept an earlier run's backup](recover-kept-an-earlier-runs-backup.md)
- [`recover` said that it was done, though the archive had burnt too](recover-said-done-though-the-archive-had-burnt.md)
- [`recover` took a superseded history](recover-took-a-superseded-history.md)
- [`recover` took the shorter of a follower's two histories](recover-took-the-shorter-of-two-histories.md)
- [Refunds of a sale that were charged in two rounds were not added up](refunds-of-a-sale-in-two-rounds-were-not-added-up.md)
- [One registrar passed his own account off as a recovered one](registrar-faked-a-recovery.md)
- [Replacing nodes whose own archives were not mounted lost history](replacing-nodes-with-unmounted-archives-lost-history.md)
- [A resend behind the fence lost a recall](resend-behind-the-fence-lost-a-recall.md)
- [`resend` did not repeat an unanswered freeze after a restore](resend-did-not-repeat-an-unanswered-freeze.md)
- [`resend` let go of a recovery that it had only drafted](resend-let-go-of-a-recovery-that-it-had-only-drafted.md)
- [`resend` undid a later order](resend-undid-a-later-order.md)
- [After a restore, a key that its home had revoked could spend a purse](restore-revived-a-key-at-a-purse.md)
- [A restore brought back a key, though a purse's region knew that it was revoked](restore-revived-a-key-that-a-purse-knew-was-revoked.md)
- [A restore brought back a key, though a purse that was never loaded knew that it was revoked](restore-revived-a-key-whose-purse-was-never-loaded.md)
- [A restore brought back a key that was revoked before the member's first load of a purse](restore-revives-a-key-that-a-new-purse-never-had.md)
- [A restore brought back a key whose revocation overtook the member's first load](restore-revives-a-key-whose-revocation-overtook-a-load.md)
- [A machine put back with its mark was believed, though its peers knew better](resumed-snapshot-was-believed.md)
- [A thief with retired keys could choose whom a correction charged](retired-keys-chose-whom-a-correction-charged.md)
- [Rot in old history stopped a salvage](rot-in-old-history-stopped-a-salvage.md)
- [Rot in a log's last record could erase a payment](rot-in-the-last-record-erased-a-payment.md)
- [Salvage gave a disputed ledger as sound](salvage-gave-a-disputed-ledger-as-sound.md)
- [Secrets were reported as made, and were not on the disk](secrets-reported-but-not-on-disk.md)
- [Machines that had been suspended spent what the restored region had spent](suspended-machines-spent-after-a-restore.md)
- [The console forgot a freeze or a recovery that was not confirmed](the-console-forgot-an-unconfirmed-freeze.md)
- [The console paid twice after a lost answer](the-console-paid-twice-after-a-lost-answer.md)
- [The example shop lost a paid order in a power cut](the-example-shop-lost-a-paid-order-in-a-power-cut.md)
- [The follower adopted rot in a file whose checksum was lost](the-follower-adopted-rot-with-no-checksum.md)
- [The follower copies for a suspended operator alone](the-follower-copies-for-a-suspended-operator-alone.md)
- [The follower vouched for files that were rotten or gone](the-follower-vouched-for-files-that-were-rotten-or-gone.md)
- [The follower went back to an earlier history](the-follower-went-back-to-an-earlier-history.md)
- [The Go client's `Send` paid a second time after a restore](the-go-client-paid-again-after-a-restore.md)
- [The order of confirmations made money](the-order-of-confirmations-made-money.md)
- [The outbox passed a similar row, and a mistyped id](the-outbox-passed-a-similar-row-and-a-mistyped-id.md)
- [On a recent Linux, the scrub still read the page cache](the-scrub-missed-large-folios.md)
- [The scrub read the page cache, and found rot late](the-scrub-read-the-page-cache.md)
- [Two cancelled refunds left a sale paid twice](two-cancelled-refunds-left-a-sale-paid-twice.md)
- [Two histories of one stream are both credited across a gap](two-histories-are-credited-across-a-gap.md)
- [Two histories were both credited when the first came under retired keys](two-histories-were-credited-across-a-change-of-keys.md)
- [A thief buried his revocation under two keys with one hash](two-keys-with-one-hash-buried-a-revocation.md)
- [Two old disks erased acknowledged payments](two-old-disks-erased-payments.md)
- [Two old disks outvoted the last entries of a node whose store had rotted](two-old-disks-outvote-a-rotten-nodes-last-entries.md)
- [Two old disks outvoted a sound log whose store had rotted](two-old-disks-outvoted-a-sound-log.md)
- [The TypeScript client paid one id twice after a restore](typescript-paid-one-id-twice-after-a-restore.md)
- [Upgraded nodes counted drives that they had never read](upgraded-nodes-counted-drives-they-never-read.md)
- [The wallet destroyed the only key to a purse](wallet-destroyed-a-purses-only-key.md)
- [A wallet that had removed a device let it return after a restore](wallet-let-a-removed-device-return-after-a-restore.md)
- [What a thief did at a purse outlives the cure](what-a-thief-did-at-a-purse-outlives-the-cure.md)

## Wrong answers

**Open**

- [A resent recall takes a later load that was forgotten too](a-resent-recall-takes-a-forgotten-load.md)
- [A sale that 0.2.0 closed counts again if it is unloaded again](an-old-closings-sale-counts-again-when-unloaded-again.md)

**Limits**

- [A fault that changes nothing written can still give a wrong answer](a-fault-that-changes-no-write-is-seconded.md)
- [After a hidden blackout, a draft or an order with no era is taken though overdue](a-hidden-blackout-spares-what-names-no-era.md)

**Fixed**

- [A backup key typed from paper was refused](a-backup-key-typed-from-paper-was-refused.md)
- [A backup to an empty mount point did not say so](a-backup-to-an-empty-mount-point-did-not-say-so.md)
- [A box number stopped a roll](a-box-number-stopped-a-roll.md)
- [A cancel that awaited a volume was dropped, and its payment credited](a-cancel-that-awaited-a-volume-was-dropped.md)
- [A cancel that awaits a volume is known to one node only](a-cancel-that-awaits-a-volume-is-known-to-one-node.md)
- [A cancelled export still got a certificate](a-cancelled-export-got-a-certificate.md)
- [A cancelled export left after a power cut](a-cancelled-export-left-after-a-power-cut.md)
- [A catalogue with the browser's plurals was refused](a-catalogue-with-the-browsers-plurals-was-refused.md)
- [A cent passed for a returned payment](a-cent-passed-for-a-returned-payment.md)
- [A certificate that was handed in for the first time was said to be there already](a-certificate-was-called-a-duplicate-of-its-own-copy.md)
- [A sum that another payroll had by chance was not paid](a-chance-sum-was-taken-for-a-corrected-memo.md)
- [After a change of authority, an old charter was locked out with a false hint](a-change-of-authority-locked-out-old-charters.md)
- [A collected rent was called due after twelve periods](a-collected-rent-was-called-due-after-twelve-periods.md)
- [A column of hours was paid as money](a-column-of-hours-was-paid-as-money.md)
- [A copied revocation was called uncopied](a-copied-revocation-was-called-uncopied.md)
- [A copy kept the volumes of another history](a-copy-kept-the-volumes-of-another-history.md)
- [The wallet showed a purse whose homecoming a correction had booked](a-corrected-homecoming-showed-twice.md)
- [A payroll whose amounts were corrected was paid twice](a-corrected-payroll-was-paid-twice.md)
- [A closed sale that a correction brought back was in two closings](a-corrected-sale-was-in-two-closings.md)
- [The list of awaited sales said "Not here yet" of one that a correction had credited](a-corrected-sale-was-not-here-yet.md)
- [The receipt for a corrected sale's refund named no export](a-corrected-sales-refund-had-no-export.md)
- [After a rollback, a correction paid or charged a stranger](a-correction-paid-a-stranger-after-a-rollback.md)
- [A correction paid a sale that a purse had paid since the restore](a-correction-pays-a-sale-that-a-purse-has-paid.md)
- [A cut between two nodes made one call the follower away](a-cut-between-two-nodes-called-the-follower-away.md)
- [An export passed a relay's lost cancel that no statement counted](a-damaged-cancel-that-no-statement-counts-is-passed.md)
- [A debt to the treasury after a restore was never collected](a-debt-to-the-treasury-is-never-collected.md)
- [A declined payment previewed as plain "Due"](a-declined-payment-previewed-as-plain-due.md)
- [A device never learnt of a restore if an old machine answered its second question](a-device-never-learnt-of-a-restore-if-an-old-machine-answered.md)
- [A device that had not read its rights said "Not confirmed yet" for ever](a-device-that-had-not-read-its-rights-left-an-order-in-doubt.md)
- [A disputed node answered again once it was put back on the previous release](a-disputed-node-answered-once-put-back.md)
- [A drive that was unloaded at a relay parted an export from its cancel](a-drive-unloaded-at-a-relay-parted-an-export-from-its-cancel.md)
- [A drive's export passed its cancel, which had just been skipped](a-drives-export-passed-its-skipped-cancel.md)
- [A drive's files of notices collided by prefix](a-drives-notices-collided-by-prefix.md)
- [After a restore, a recall that a restart had dropped took a later trip's load home](a-dropped-recall-took-a-later-trips-load.md)
- [A feed called a member's own money a payment](a-feed-called-own-money-a-payment.md)
- [A file called a phone linked after a restore had forgotten it](a-file-called-a-forgotten-phone-linked.md)
- [A finished recovery was neither shown nor in the record](a-finished-recovery-was-not-in-the-record.md)
- [A device's first closing counted every earlier day](a-first-closing-counted-every-earlier-day.md)
- [On a region's first day, a rollback that showed no outage gave out an account number again](a-first-day-rollback-gives-out-a-number-again.md)
- [A forged payment that its payee had given back was taken from her again](a-forged-payment-that-was-given-back-was-taken-again.md)
- [A forged refund to anyone blocked the true one](a-forged-refund-to-anyone-blocked-the-true-one.md)
- [A forgotten refund of a forged payment can be charged to its payee's own money](a-forgotten-refund-of-a-forgery-can-cost-its-payee.md)
- [A forwarder of webhooks exited at a rollback](a-forwarder-exited-at-a-rollback.md)
- [A freeze misses a forgotten purse whose only load was waived](a-freeze-misses-a-purse-whose-only-load-was-waived.md)
- [Under a full cap, honest payments were refused after two days](a-full-cap-refused-honest-trade.md)
- [A relay at its quota kept an export without its cancel](a-full-relay-keeps-an-export-without-its-cancel.md)
- [The command line guessed the era, and an honest order was refused for good](a-guessed-era-had-an-honest-order-refused.md)
- [A half-paid payroll exited "busy"](a-half-paid-payroll-exited-busy.md)
- [A heading was believed for one word, and ditto marks swallowed rows](a-heading-was-believed-for-one-word.md)
- [An export that a cap held could pass its cancel](a-held-export-can-pass-its-cancel.md)
- [A lapsed certificate made `recover` advise new nodes](a-lapsed-certificate-made-recover-advise-new-nodes.md)
- [A recall that came late took a later load](a-late-recall-took-a-later-load.md)
- [A late retry of an order that was carried out was told `not_entitled`](a-late-retry-was-told-not-entitled.md)
- [A late yes paid, after the menu had shown no payment](a-late-yes-paid-after-the-menu-showed-nothing.md)
- [A later correction hid what level 1 had spared](a-later-correction-hid-what-level-1-had-spared.md)
- [A line that a second restore brought back looked like a repeated webhook](a-line-that-came-back-looked-like-a-repeat.md)
- [A shop's link had a purse on another island pay a sale, and home paid it again](a-link-had-a-purse-elsewhere-pay-a-sale.md)
- [A list spoilt the addresses of a region named like a month](a-list-spoilt-the-addresses-of-a-region-named-like-a-month.md)
- [The destination's load freed an export from its damaged cancel](a-load-freed-an-export-from-its-damaged-cancel.md)
- [`courier load --new` left an export on a drive without its cancel](a-load-of-what-is-new-left-an-export-without-its-cancel.md)
- [A load showed twice when its island went out of reach](a-load-showed-twice-when-its-island-went-out-of-reach.md)
- [A local sale was in two closings after a restore](a-local-sale-was-in-two-closings-after-a-restore.md)
- [A long reconciliation made sound books fail the deep audit](a-long-reconciliation-failed-the-deep-audit.md)
- [A look-up gave a refusal that only one node had made](a-look-up-gave-one-nodes-refusal.md)
- [A mended fork still stopped the trustees](a-mended-fork-still-stopped-the-trustees.md)
- [A node that had mended its log set the region's elapsed time back to nothing](a-mended-node-set-the-regions-clock-to-nothing.md)
- [A month that ended between a forgotten payment and its correction never added up](a-month-across-a-restore-never-added-up.md)
- [A name that was corrected in its capitals was never brought in](a-name-corrected-in-its-capitals-was-never-brought-in.md)
- [A cap that was set during an unload let held exports pass their cancels](a-new-cap-let-held-exports-pass-their-cancels.md)
- [A new recall was taken for an old one after a rollback](a-new-recall-was-dropped-after-a-rollback.md)
- [A node whose ledger differed gave wrong answers until it knew](a-node-that-differed-answered-until-it-knew.md)
- [After a rollback, a page kept lost lines whose numbers had been taken](a-page-kept-lines-whose-numbers-were-taken.md)
- [A payment was refunded twice across a restore](a-payment-was-refunded-twice-across-a-restore.md)
- [A payroll that is approved during a direct run of the same file is paid twice](a-payroll-approved-during-a-direct-run-is-paid-twice.md)
- [A payroll's row was paid again, though nobody had said so](a-payroll-row-was-paid-again-unasked.md)
- [A payroll saved with American dates was paid again](a-payroll-saved-with-american-dates-was-paid-again.md)
- [A payroll with every memo corrected is paid again](a-payroll-with-every-memo-corrected-is-paid-again.md)
- [A plain phone paid after its limit was ended](a-phone-paid-after-its-limit-was-ended.md)
- [A plain phone said "already paid" of money that came back](a-phone-said-paid-of-money-that-came-back.md)
- [A plain phone said "Paid" of what a restore forgot](a-phone-said-paid-of-what-a-restore-forgot.md)
- [A plain phone took an earlier payment for the last](a-plain-phone-took-an-earlier-payment-for-the-last.md)
- [A proposal was approved or declined in part, and approving one ended another](a-proposal-was-approved-or-declined-in-part.md)
- [A purse paid a sale that a correction had already paid](a-purse-paid-a-sale-that-a-correction-had-paid.md)
- [A recall misses a purse that a rollback past the switch forgot](a-recall-after-a-rollback-past-the-switch-misses-the-purse.md)
- [A recall that more than 64 loads had overtaken sent nothing](a-recall-behind-many-loads-sends-nothing.md)
- [A recall was dropped after a rollback and a cure](a-recall-can-be-dropped-after-a-rollback-and-a-cure.md)
- [A recall that is obeyed again after a restore takes a later gift home](a-recall-obeyed-again-takes-a-later-gift.md)
- [A recall that met a freeze was lost](a-recall-that-met-a-freeze-was-lost.md)
- [After a restore, a recall that never had its turn can take a later load home](a-recall-that-never-had-its-turn-takes-a-later-load.md)
- [A recall that had not been honoured was dropped as an old one](a-recall-that-was-not-honoured-was-dropped-as-old.md)
- [A recovery froze an account whose thaw it had restored](a-recovery-froze-an-account-that-was-thawed.md)
- [A recovery said nothing of the payments that went back](a-recovery-kept-silent-about-what-went-back.md)
- [A payment from another island was asked back in full after its refund](a-refund-abroad-was-asked-for-again.md)
- [A refund form that was open across a rollback paid another buyer](a-refund-form-outlived-a-rollback.md)
- [A refund in parts fell short across a restore](a-refund-in-parts-falls-short-across-a-restore.md)
- [A refund names no payment until its volume is back](a-refund-names-no-payment-until-a-refill.md)
- [A refund or a purse's load was taken for a paid row](a-refund-or-a-load-was-taken-for-a-paid-row.md)
- [A refund that is refused for a credit that is later undone stays with the trader](a-refund-refused-for-a-credit-that-is-undone-stays-with-the-trader.md)
- [A refund that was retried after a restore got no receipt](a-refund-retried-after-a-restore-got-no-receipt.md)
- [A refund that came back left a sale paid twice](a-refund-that-came-back-left-a-sale-paid-twice.md)
- [A refund that follows a forgotten one comes back whole](a-refund-that-follows-a-forgotten-one-comes-back-whole.md)
- [A refund that left again was paid twice after a restore](a-refund-that-left-again-was-paid-twice-after-a-restore.md)
- [A refund that went again was no refund to the till](a-refund-that-went-again-was-no-refund-to-the-till.md)
- [A refund was charged though its payment went back to the payer](a-refund-was-charged-though-its-payment-went-back.md)
- [A refund was refused because another history's payment had come back](a-refund-was-refused-for-another-historys-return.md)
- [A sale that had been given back still turned its other payment away](a-refunded-sale-turned-its-other-payment-away.md)
- [The wallet called a refunded sale paid](a-refunded-sale-was-called-paid.md)
- [A refunded sale's new code was called just paid](a-refunded-sales-new-code-was-called-just-paid.md)
- [`resend` forgot a refusal before it had printed it](a-refusal-was-forgotten-before-it-was-printed.md)
- [A rehearsal rejected a sound spare](a-rehearsal-rejected-a-sound-spare.md)
- [A relay dropped a cancel that was sealed under new keys](a-relay-dropped-a-cancel-after-a-rotation.md)
- [A relay was given exports without their cancels](a-relay-was-given-exports-without-their-cancels.md)
- [A recovered member got a second account if a file turned her name round](a-reordered-name-got-a-second-account.md)
- [A repeated recall could make a restarted node's books differ](a-repeated-recall-let-replicas-differ.md)
- [A cancel of a replaced purse's payment was over budget](a-replaced-purses-cancel-was-over-budget.md)
- [A replaced purse's payment could not be seen or cancelled](a-replaced-purses-payment-could-not-be-cancelled.md)
- [A report of uncorrected books gave no warning](a-report-of-uncorrected-books-gave-no-warning.md)
- [A request about a mistake matched the wrong payment](a-request-about-a-mistake-matched-the-wrong-payment.md)
- [After a rollback the wallet had no note of a request to return](a-request-after-a-rollback-had-no-note.md)
- [A request that was partly repaid offered all or nothing](a-request-that-was-partly-repaid-offered-all-or-nothing.md)
- [A resaved roll left members with phones unfunded](a-resaved-roll-left-members-with-phones-unfunded.md)
- [A roll that had lost its leading zeros seemed unopened](a-resaved-roll-seemed-unopened.md)
- [A resent recall took a later load](a-resent-recall-took-a-later-load.md)
- [A restart drops a request to send a purse home, if a load followed it](a-restart-drops-a-recall-that-a-load-followed.md)
- [A restarted node let a key past its budget](a-restarted-node-forgot-budgets.md)
- [A restore can leave a purse abroad, though its owner was told that it would come home](a-restore-can-leave-a-recalled-purse-abroad.md)
- [A restore spoiled a till's closings](a-restore-spoiled-a-tills-closings.md)
- [A restored region's unplugged archive counted as lost](a-restored-regions-unplugged-archive-counted-as-lost.md)
- [A resumed payroll was called refused on a retry](a-resumed-payroll-was-called-refused-on-a-retry.md)
- [A retired purse's debt was never repaid](a-retired-purses-debt-was-never-repaid.md)
- [A retried refund named the wrong payee](a-retried-refund-named-the-wrong-payee.md)
- [A retried revocation revoked nothing](a-retried-revocation-revoked-nothing.md)
- [A retry said that money which had come back was on its way](a-retry-called-returned-money-on-its-way.md)
- [A retry said that nothing had happened, of an order that was applied](a-retry-said-busy-of-an-order-that-was-applied.md)
- [A retry under a new deadline was called refused](a-retry-under-a-new-deadline-was-called-refused.md)
- [A retry under another deadline confirmed an uncopied freeze](a-retry-under-another-deadline-confirmed-an-uncopied-freeze.md)
- [A return that was retried by its id got no receipt](a-return-retried-by-id-got-no-receipt.md)
- [A revocation at a purse exited "busy" though it was applied](a-revocation-at-a-purse-exited-busy-though-applied.md)
- [A roll in Arabic digits was refused](a-roll-in-arabic-digits-was-refused.md)
- [A roll opened a second account with no remark](a-roll-opened-a-second-account-with-no-remark.md)
- [A roll with ".0" filed wrong numbers](a-roll-with-point-zero-filed-wrong-numbers.md)
- [A roll's approval paid part when funds were short](a-rolls-approval-paid-part-when-funds-were-short.md)
- [A rotten node called sound peers lost, and their clocks wrong](a-rotten-node-called-sound-peers-lost.md)
- [A row whose memo was corrected was paid twice](a-row-with-a-corrected-memo-was-paid-twice.md)
- [A row that began with a number sign vanished](a-row-with-a-number-sign-vanished.md)
- [A rule read rows that awaited the flush, and replicas differed](a-rule-read-rows-that-awaited-the-flush.md)
- [A running gateway called a forgotten payment paid](a-running-gateway-called-a-forgotten-payment-paid.md)
- [A sale that was unloaded again after a rollback was in two closings](a-sale-unloaded-again-was-in-two-closings.md)
- [A sale was in no closing: the evening before the first, or after lost lines](a-sale-was-in-no-closing.md)
- [A salvage of a half-mended log passed for whole](a-salvage-of-a-half-mended-log-passed-for-whole.md)
- [A salvage of a log that had lost its end passed for whole](a-salvage-of-a-log-that-had-lost-its-end-passed-for-whole.md)
- [A saved lowering of a limit ended a later, higher one](a-saved-lowering-ended-a-later-limit.md)
- [`resend` showed a payroll of 1,500.00 as 150000](a-saved-payroll-was-shown-in-minor-units.md)
- [The second of two approvals ended its proposal, and one closed payee marked every row](a-second-approval-ended-its-proposal.md)
- [A second drive took an export without its cancel](a-second-drive-took-an-export-without-its-cancel.md)
- [A second relay's load freed an export from its damaged cancel](a-second-relay-freed-a-cancelled-export.md)
- [A second request left a recalled purse abroad](a-second-request-left-a-recalled-purse-abroad.md)
- [A second restore, from a newer backup, revoked a key that the first had forgotten](a-second-restore-revokes-a-key-that-the-first-forgot.md)
- [A second till's first closing counted yesterday's sales again](a-second-till-closed-yesterdays-sales.md)
- [A drive that two regions shared passed its check with volumes missing](a-shared-drive-hid-missing-volumes.md)
- [One slow clock of three hid a blackout, and a late order was taken](a-slow-clock-hides-a-blackout.md)
- [A volume was called lost while the one node that had it was slow](a-slow-node-had-its-volume-called-lost.md)
- [A spare dropped the alarms that a boat brought](a-spare-dropped-a-boats-alarms.md)
- [A standing row that was once paid by itself was left out of later weeks](a-standing-row-was-left-out-of-later-weeks.md)
- [A stop froze a stranger who had been given a forgotten member's number](a-stop-froze-a-stranger-who-had-the-number.md)
- [A node that had been suspended answered scans as if it were current](a-suspended-node-answered-scans-from-memory.md)
- [A thaw behind a fence sent a purse home twice](a-thaw-behind-a-fence-sent-a-purse-home-twice.md)
- [An account that registrars had thawed was frozen again by a stop](a-thawed-account-was-frozen-again-by-a-stop.md)
- [A theft from a purse was not listed](a-theft-from-a-purse-was-not-listed.md)
- [A theft from a purse was not repaid if it was found after the switch](a-theft-that-was-found-after-the-switch-was-not-repaid.md)
- [A till asked again for a code that had been called off](a-till-asked-again-for-a-code-that-was-called-off.md)
- [A till said Paid of a sale whose refund a correction had charged](a-till-said-paid-of-a-sale-whose-refund-a-correction-charged.md)
- [A till said "Live" for four seconds](a-till-says-live-for-four-seconds.md)
- [An open till was blind after a rollback](a-till-was-blind-after-a-rollback.md)
- [A till's "Refunded" could be three seconds old](a-tills-refunded-could-be-seconds-old.md)
- [A title with hyphens was taken for an address](a-title-with-hyphens-was-taken-for-an-address.md)
- [A trader could refund more of a sale than he had kept](a-trader-could-refund-more-of-a-sale-than-he-kept.md)
- [A treasury's allowance stopped at a migration](a-treasurys-allowance-stopped-at-a-migration.md)
- [With two terminals, a trustee signed two rival amendments, or wiped out a signature](a-trustee-signed-two-rival-amendments.md)
- [A till lost the item of a typed payment, or gave no hint of it](a-typed-payment-was-hard-to-match.md)
- [A load that waited for the follower left a cancel behind](a-waiting-load-left-a-cancel-behind.md)
- [A waived refund let a sale stay paid twice](a-waived-refund-let-a-sale-stay-paid-twice.md)
- [A wallet showed a load twice as it opened](a-wallet-showed-a-load-twice-as-it-opened.md)
- [A webhook left a standing payment forgotten](a-webhook-left-a-standing-payment-forgotten.md)
- [A wiped clock hides a blackout, and drops other regions' alarms](a-wiped-clock-hides-a-blackout.md)
- [A payment was sent after the buyer had abandoned it](abandoned-payment-was-sent.md)
- [No alert fired for a peer that was never heard](alert-missed-a-peer-never-heard.md)
- [After a restore, an allowance drew past its cap](allowance-drew-past-its-cap.md)
- [An accent overflowed a USSD screen](an-accent-overflowed-a-ussd-screen.md)
- [An answer to HEAD had content](an-answer-to-head-had-content.md)
- [An approval paid part of a payroll when funds were short](an-approval-paid-part-of-a-payroll-when-funds-were-short.md)
- [An edited payroll was guessed to be new, and paid twice](an-edited-payroll-was-guessed-to-be-new.md)
- [An empty file held payments back, and nothing called it damaged](an-empty-file-was-not-called-damaged.md)
- [An empty mount point in memory passed for a drive](an-empty-mount-point-in-memory-passed-for-a-drive.md)
- [An empty mount point passed for a drive once it had been loaded](an-empty-mount-point-passed-for-a-drive-once-loaded.md)
- [An empty mount point went unnoticed if the office's keys were on another file system](an-empty-mount-point-went-unnoticed-if-the-keys-were-elsewhere.md)
- [An entry was dated before a pause of all five nodes](an-entry-was-dated-before-a-pause.md)
- [An excuse stops at a named node without saying so](an-excuse-stops-at-a-named-node-without-saying-so.md)
- [An expired order was good again when the region's time went back](an-expired-order-is-good-again-when-time-goes-back.md)
- [After a change of keys, an export passed its cancel](an-export-passed-a-cancel-that-was-not-vouched-for.md)
- [An export could pass its cancel when a relay changed leader](an-export-passed-its-cancel-at-a-relays-new-leader.md)
- [An export passed its own cancel after the peer had skipped both](an-export-passed-its-skipped-cancel.md)
- [An address with one digit too many was said to have the wrong form](an-extra-digit-was-not-called-a-typo.md)
- [An heir was told "inherited", and could not pay](an-heir-was-told-inherited-and-could-not-pay.md)
- [An inheritance that was run again froze the heir out](an-inheritance-run-again-froze-the-heir-out.md)
- [An invitation that is tried during a suspension is burnt](an-invitation-tried-during-a-suspension-is-burnt.md)
- [The last release's closing missed a sale after a rollback, and counted a corrected one twice](an-old-closing-was-trusted-after-a-loss.md)
- [Of two confirmations, the older could be taken for the newer](an-old-confirmation-was-taken-for-the-newer.md)
- [An old drive raised `charter_forked` after a migration](an-old-drive-forked-a-migrated-charter.md)
- [An old recall emptied a purse after its home was restored](an-old-recall-emptied-a-purse-after-a-restore.md)
- [An old recall took a later load after a cure](an-old-recall-took-a-later-load-after-a-cure.md)
- [An export passed a damaged cancel that a relay's older program had loaded](an-old-relays-damaged-cancel-is-passed.md)
- [With the archive unplugged, an old retry blamed a slow region](an-old-retry-blamed-a-slow-region.md)
- [An old store with no log was refused, but rewritten](an-old-store-with-no-log-was-rewritten.md)
- [An older region took new cargo for a forgery](an-older-region-took-new-cargo-for-a-forgery.md)
- [An older statement freed an export from its damaged cancel](an-older-statement-freed-an-export-from-its-damaged-cancel.md)
- [An expired order that named no era was good again when the time went back](an-order-with-no-era-revives-when-time-goes-back.md)
- [An overtaken recall took a later payment home when the clock went back](an-overtaken-recall-took-a-payment-when-the-clock-went-back.md)
- [A corrected row whose memo named no period was paid twice](an-undated-corrected-row-was-paid-twice.md)
- [An unload called its own cargo "already here"](an-unload-called-its-own-cargo-already-here.md)
- [An unload at a full relay counted its control twice](an-unload-counted-refused-control-twice.md)
- [A zone that could not be read was taken for UTC](an-unreadable-zone-was-taken-for-utc.md)
- [`archive verify` called copies damaged that it could not read](archive-verify-called-unreadable-copies-damaged.md)
- [Sales whose money had arrived still counted as awaiting a boat](arrived-sales-still-awaited-a-boat.md)
- [An audit without an operator's key said that everything was settled, from an old statement](audit-said-settled-from-an-old-statement.md)
- [The audit said that everything was settled during a split](audit-said-settled-in-a-split.md)
- [The audit and the console vouched for books that a restore had lost](audit-vouched-for-lost-books.md)
- [`backup verify` never read the older state](backup-verify-never-read-the-older-state.md)
- [`backup verify` passed a damaged note](backup-verify-passed-a-damaged-note.md)
- [A balance did not say that its region had been restored](balance-hid-a-fence.md)
- [`balance` said that a purse was topped up, though it had stopped asking](balance-said-that-a-stopped-purse-was-topped-up.md)
- [The wallet said "Nothing was paid" of a payment that the browser had sent twice](browsers-repeat-hid-a-payment.md)
- [camt.053 statements misled their readers in four ways](camt-statements-misled-their-readers.md)
- [A closed account was reported as opened](closed-account-reported-as-opened.md)
- [The command line picked the wrong account](command-line-guessed-the-account.md)
- [A retry, a proposal and a preview each told of a state that was not so](commands-told-of-a-state-that-was-not-so.md)
- [Confirming the right time set it back, and expired orders](confirming-the-time-set-it-back.md)
- [Consecutive statements lost an hour, or shared lines](consecutive-statements-lost-or-shared-lines.md)
- [The corrections after a cure paid a shop's money to the thief](corrections-paid-the-thief.md)
- [Corrections said that all was done before a spent load was back](corrections-said-all-was-done-before-a-spent-load-was-back.md)
- [The desk hid a forgotten freeze if the region was busy](desk-hid-a-forgotten-freeze-when-busy.md)
- [`doctor` passed what it had not checked](doctor-passed-what-it-had-not-checked.md)
- [Waiting for an export succeeded though the money came back](export-wait-exited-0-on-a-refund.md)
- [Fast clocks hid a blackout after a restart](fast-clocks-hid-a-blackout-after-a-restart.md)
- [Fast clocks made room under a renewed cap](fast-clocks-made-room-under-a-renewed-cap.md)
- [Feeds ended without close_notify](feeds-ended-without-close-notify.md)
- [A member's own money was taken for a load forged in her name](forged-load-took-a-members-money.md)
- [The corrections can leave forged money in a purse](forged-money-is-left-in-a-purse.md)
- [After a restore, a payment to a forgotten purse went to the treasury](forgotten-purse-paid-to-the-treasury.md)
- [Full drives in a safe hid the loss of newer ones](full-drives-in-a-safe-hid-the-loss-of-newer-ones.md)
- [Headings were refused for their words, and not for their units](headings-were-refused-for-words-and-not-for-units.md)
- [Headquarters saw another region's swap as an outage](headquarters-saw-a-swap-as-an-outage.md)
- [Exports that a cap held passed cancels made just before a link opened](held-exports-passed-cancels-as-a-link-opened.md)
- [Exports that a cap held passed cancels that were queued behind another source's](held-exports-passed-cancels-behind-another-source.md)
- [Exports that a cap held passed their cancels on the same drive](held-exports-passed-cancels-on-the-same-drive.md)
- [History gave fewer lines than it was asked for](history-gave-fewer-lines-than-asked.md)
- [Home and a purse abroad both paid a till on the member's own island](home-and-a-purse-abroad-both-paid-a-till-at-home.md)
- [In a split, a member who went past the warning paid one sale from home and from a purse](home-and-purse-both-pay-in-a-split.md)
- [Two devices that pressed together paid one sale from home and from a purse](home-and-purse-pay-in-the-same-moment.md)
- [The hledger journal misdated lines, and booked a member's own money as income](journal-misdated-and-misbooked.md)
- [A payment in JSON was called refused, and then paid](json-refusal-was-not-final.md)
- [Junk on an earlier drive kept a true parcel off the next](junk-on-an-earlier-drive-kept-a-parcel-off-the-next.md)
- [A key was called revoked that could still spend at home](key-revoked-at-a-purse-only.md)
- [`/live?after=0` left lines out and did not say so](live-feed-dropped-lines-after-zero.md)
- [A device that may only look said "Not confirmed yet" for ever](look-only-device-left-an-order-in-doubt.md)
- [A new node joined machines that were given up for lost, and status called them healthy](lost-machines-passed-for-the-region.md)
- [Members got second accounts](members-got-second-accounts.md)
- [A memo reversed the amount beside it](memo-reversed-an-amount.md)
- [`confirm` blamed load when the nodes lacked their keys](missing-keys-were-called-a-busy-node.md)
- [Next week's wages were taken for a corrected memo](next-weeks-wages-were-taken-for-a-corrected-memo.md)
- [Nothing noticed that a region had two histories](nothing-noticed-two-histories.md)
- [Certificates in the last layout were not refused as older](older-certificates-were-not-refused-as-older.md)
- [An older tab said "Returned" of a sale that another tab had since paid](older-tab-said-returned-of-a-paid-sale.md)
- [One stray month left standing rows unpaid](one-stray-month-left-standing-rows-unpaid.md)
- [One theft from a purse was repaid many times](one-theft-was-repaid-many-times.md)
- [One theft was repaid twice, if the time had gone back or a payment was at sea](one-theft-was-repaid-twice-by-its-dates.md)
- [An open wallet said that its island took no payments after the fence was lifted](open-wallet-missed-the-lift-of-a-fence.md)
- [Options were ignored in silence](options-were-ignored-in-silence.md)
- [An order was paid again after the cure for a fork](order-paid-again-after-a-fork.md)
- [Paid named the buyer who had been refunded](paid-named-the-refunded-buyer.md)
- [On a phone, Paid was above the screen](paid-was-above-the-screen.md)
- [Partial and cancelled returns were called whole](partial-and-cancelled-returns-were-called-whole.md)
- [Past sales showed only the refunds of the chosen days](past-sales-showed-old-refunds.md)
- [Past sales showed one day's totals under other dates](past-sales-stood-under-other-dates.md)
- [A repeated payment was made twice while the first was being sent](pay-paid-twice-beside-resend.md)
- [Payments still came in after `links pause` had returned](payments-came-in-after-a-pause.md)
- [A payroll paid the wrong sum, and succeeded](payroll-paid-the-wrong-sum.md)
- [A captured peer's bare word was drafted as proved](peers-word-drafted-as-proved.md)
- [The phone that sent a sale from home could not pay it after the money came back](phone-could-not-pay-a-sale-that-came-back.md)
- [Phones that were copied from contacts stopped a roll](phones-copied-from-contacts-stopped-a-roll.md)
- [Phones were filed as member numbers, and not found by their last digits](phones-were-misfiled-and-not-found.md)
- [A report's postings gave a purse's load to a treasury](postings-gave-a-load-to-a-treasury.md)
- [A reconciliation that was drafted again was booked twice](reconciliation-booked-twice.md)
- [`recover` advised a history that lacked copied payments](recover-advised-a-history-that-lacked-payments.md)
- [`recover` failed on a ruling that it had just booked](recover-failed-on-a-ruling-that-it-had-booked.md)
- [`recover` left out the other regions' rounds](recover-left-out-the-other-regions-rounds.md)
- [`recover` passed over a later backup that it could not open](recover-passed-over-a-backup-that-it-could-not-open.md)
- [`recover` said that it was done while a visitor had her money twice](recover-said-done-with-a-debt-uncollected.md)
- [`recover` said that it was done while no node had some of the history](recover-said-done-with-history-missing.md)
- [A recovery took a mistyped key](recovery-took-a-mistyped-key.md)
- [A refund went to a stranger after a restore](refund-went-to-a-stranger.md)
- [Renewing a demo's certificates dropped its address](renewing-a-demo-dropped-its-address.md)
- [A repeated load called cargo intact that was not on the drive](repeated-load-called-lost-cargo-intact.md)
- [Repeats of a PIN's change locked the phone](repeats-of-a-pins-change-locked-the-phone.md)
- [`resend` froze a thawed account](resend-froze-a-thawed-account.md)
- [`resend` could undo a later order that was given from another machine](resend-undoes-an-order-from-another-machine.md)
- [A wallet said "Already paid" of money that was on its way, or had come back](returned-payment-was-called-paid.md)
- [A region that was rolled back with no fence gave out an account number again](rollback-gives-out-a-number-again.md)
- [Rows that a cap held were called on their way](rows-that-a-cap-held-were-called-on-their-way.md)
- [One sale was paid from home and from a purse](sale-paid-from-home-and-purse.md)
- [Sending an empty purse home draws a top-up](sending-an-empty-purse-home-draws-a-top-up.md)
- [Some headings in other units were read as sums](some-headings-in-other-units-are-read-as-sums.md)
- [A sound drive was called damaged, and lost its newest notices](sound-drive-dropped-its-notices.md)
- [After many blackouts, stale clocks took a region back ten days](stale-clocks-took-a-region-back-ten-days.md)
- [Statements gave a corrected payment to the treasury](statements-gave-a-corrected-payment-to-the-treasury.md)
- [Statements misnamed a load, and refused true currencies](statements-misnamed-a-load-and-refused-true-currencies.md)
- [`status --all` left out a region that was added](status-all-left-out-an-added-region.md)
- [`status --all` passed a region that `status` failed](status-all-passed-a-region-that-status-failed.md)
- [Status asked for a vouch where none was needed](status-asked-for-a-vouch-too-soon.md)
- [After a restore, `status` asked for founders who had started](status-asked-for-founders-who-had-started.md)
- [`status` said that retired nodes were missing from the charter](status-called-retired-nodes-missing.md)
- [`status` never counted down the wait of an idle restored region](status-never-counted-down-a-restored-regions-wait.md)
- [`status --wait` passed before a new drive was seen](status-passed-before-a-new-drive-was-seen.md)
- [`status` said that a region took payments with two nodes ready](status-said-that-two-nodes-take-payments.md)
- [`status` took swapped-out nodes for the region](status-took-swapped-nodes-for-the-region.md)
- [With an old charter, `status` passed without asking a successor](status-with-an-old-charter-passed-without-the-successor.md)
- [After a mend, submit called an amendment applied that never was](submit-called-a-void-amendment-applied.md)
- [Submitting an applied order said that nothing had changed](submit-said-nothing-changed.md)
- [`submit --json` hid that a duplicate might be its own](submits-json-hid-that-a-duplicate-may-be-its-own.md)
- [A successor in an added region kept other books, and paid from an empty treasury](successor-in-added-region-kept-other-books.md)
- [A tab said "Nothing was paid" of a sale that another had paid](tab-denied-a-paid-sale.md)
- [A tab said "Nothing was paid" of a payment that its duplicate had made](tab-denied-its-duplicates-payment.md)
- [The deep audit called an owner's order forged, because of a load that her purse had ignored](the-audit-blamed-an-owner-for-an-ignored-load.md)
- [The console hid a wage that came back](the-console-hid-a-wage-that-came-back.md)
- [The console miscounted alarms, and gave old figures as new](the-console-miscounted-alarms-and-ages.md)
- [The console offered to ask back a payment that it called sent back](the-console-offered-to-ask-back-what-had-come-back.md)
- [The console's single payment needed level 3](the-consoles-single-payment-needed-level-3.md)
- [The deep audit called a member's own payment forged](the-deep-audit-blamed-a-key-that-a-doubtful-word-gave.md)
- [The deep audit failed sound books after the time went back](the-deep-audit-failed-sound-books-after-the-time-went-back.md)
- [The deep audit passes a backup with local payments left out](the-deep-audit-passes-a-backup-with-payments-left-out.md)
- [The demo's console ignored a second registrar's key](the-demos-console-ignored-a-second-key.md)
- [The desk misled registrars and treasurers](the-desk-misled-registrars-and-treasurers.md)
- [The example shop asked again for a payment that a correction had made good](the-example-shop-asked-again-after-a-correction.md)
- [The follower hid a failed nightly backup](the-follower-hid-a-failed-nightly-backup.md)
- [The Go client believed old machines of level 1](the-go-client-believed-old-machines-of-level-1.md)
- [The last node of the previous release gave up its ledger with no operator's word](the-last-old-node-gave-up-its-ledger.md)
- [The loop and the Handler judged heads differently](the-loop-and-the-handler-judged-heads-differently.md)
- [The loop read some requests differently](the-loop-read-some-requests-differently.md)
- [The manual had the treasurer hand back what home had paid for a purse's debt](the-manual-handed-back-what-home-had-paid-for-a-debt.md)
- [The monitor served a closed node](the-monitor-served-a-closed-node.md)
- [The network's report passed money that was never issued](the-networks-report-passed-money-that-was-never-issued.md)
- [The rest of a corrected sale could not be refunded](the-rest-of-a-corrected-sale-could-not-be-refunded.md)
- [The runbook said that a backup held no secret](the-runbook-said-a-backup-held-no-secret.md)
- [The runbook undersized disks for trade between regions](the-runbook-undersized-disks-for-trade.md)
- [The same sums were booked twice if their rows came in another order](the-same-sums-in-another-order-were-booked-twice.md)
- [The source's load freed an export from its damaged cancel](the-sources-load-freed-an-export-from-its-damaged-cancel.md)
- [The till called a sale refunded when only its duplicate had gone back](the-till-called-a-sale-refunded-whose-duplicate-went-back.md)
- [The till counted what was no sale, and left out a sale that a correction credited](the-till-guessed-what-was-a-sale.md)
- [The till left out a refund that a correction booked](the-till-left-out-a-corrected-refund.md)
- [The TypeScript client believed whichever node it met](the-typescript-client-believed-whichever-node-it-met.md)
- [The wallet hid the history and the pending payments of a replaced purse](the-wallet-hid-a-replaced-purse.md)
- [The wallet lost sight of a purse's money](the-wallet-lost-sight-of-a-purses-money.md)
- [The wallet offered to call off a limit that already held](the-wallet-offered-to-call-off-a-limit-that-held.md)
- [The wallet promised a debtor money that went to the treasury](the-wallet-promised-a-debtor-money-that-went-to-the-treasury.md)
- [The wallet showed old figures and misleading words](the-wallet-showed-old-figures-and-misleading-words.md)
- [`init region`, `verify` and `account open` each broke their word](three-commands-broke-their-word.md)
- [A till said "Refunded" of a sale that stood paid](till-called-a-paid-sale-refunded.md)
- [A till took an earlier correction for its sale's](till-took-an-earlier-correction-for-its-sales.md)
- [A till said "Waiting for payment" of a paid sale](till-waited-for-a-paid-sale.md)
- [A top-up's certificate was read as a payment to the treasury](top-up-verified-as-paid-to-the-treasury.md)
- [A treasury's payment abroad was paid twice](treasury-paid-abroad-twice.md)
- [Two other regions pay one sale across a restore](two-other-regions-pay-one-sale-across-a-restore.md)
- [Two payers can share an `EndToEndId` across statements](two-payers-share-an-end-to-end-id.md)
- [Two payments with one index shared their refunds](two-payments-with-one-index-shared-their-refunds.md)
- [After two regions' restores, a payment to a forgotten purse went to the treasury](two-restores-leave-a-purses-payment-with-the-treasury.md)
- [Two restores left money in a purse that nobody could see](two-restores-left-money-in-a-purse-that-nobody-could-see.md)
- [Two treasurers who ran one payroll at once paid it twice](two-treasurers-paid-one-payroll-twice.md)
- [The TypeScript client called a paid id refused](typescript-called-a-paid-id-refused.md)
- [An order that was not paid came back after a power cut](unpaid-order-came-back.md)
- [A payroll's unpaid rows were shown as paid](unpaid-rows-were-shown-as-paid.md)
- [After a mend, `verify` showed a rival amendment like a true one](verify-passed-a-rival-after-a-mend.md)
- [Volumes counted as lost while sound copies were in a safe](volumes-in-a-safe-counted-as-lost.md)
- [The wallet believed receipts that a restore had forgotten](wallet-believed-forgotten-receipts.md)
- [The wallet counted a refusal as read while its tab was hidden](wallet-dropped-a-refusal-nobody-saw.md)
- [Webhooks departed from their convention in two ways](webhooks-departed-from-their-convention.md)
- [Webhooks of a forgotten purse were not taken back](webhooks-of-a-forgotten-purse-were-not-taken-back.md)
- [Webhooks skipped payments after a rollback](webhooks-skipped-payments-after-a-rollback.md)
- [What home had paid for a purse's debt stayed abroad after a recall](what-home-overpaid-for-a-debt-stayed-in-a-recalled-purse.md)

## Crashes, hangs, and what stays stuck

**Open**

- [A credit stays pending if both regions lost its slice](a-credit-stays-pending-if-both-regions-lost-its-slice.md)
- [An open wallet that polled kept the old pages for minutes](a-polling-wallet-kept-the-old-pages.md)
- [A restore stops phones that have no signal](a-restore-stops-phones-with-no-signal.md)
- [A node that cannot prove its stale ledger replaceable needs room for a second](a-stranded-node-fills-its-own-disk.md)
- [`recover` cannot replace a spare that only the backup swapped in](recover-cannot-replace-a-spare-that-only-the-backup-swapped-in.md)
- [Rot in the last writes of all five logs stops a region](rot-at-the-end-of-all-five-logs-stops-the-region.md)
- [Five stores that each need a bad block to start do not mend each other](stores-that-cannot-start-do-not-mend-each-other.md)
- [Two disks lost before a dead node's successor votes stop the region](two-disks-lost-before-a-successor-votes.md)

**Fixed**

- [A backlog never crossed a relay that was switched off between its windows](a-backlog-never-crossed-a-forgetful-relay.md)
- [A backup failed at one node that lacked a volume](a-backup-failed-at-a-node-that-lacked-a-volume.md)
- [A backup failed at one corrupt volume, though other nodes had it](a-backup-failed-at-one-corrupt-volume.md)
- [A backup that was copied without its empty folders was disowned](a-backup-without-its-empty-folders-was-disowned.md)
- [A bad block was not mended until a whole sound store could replace it](a-bad-block-waits-for-a-whole-sound-store.md)
- [A long blackout stopped a region whose only operator was suspended](a-blackout-stopped-a-region-whose-operator-was-suspended.md)
- [After a blackout that wiped the clocks, a phone with no signal could not pay by code](a-blackout-stops-phones-with-no-signal.md)
- [A few seconds of failed reads condemned five sound stores](a-brief-read-error-condemned-five-sound-stores.md)
- [A disk that was briefly full refused every later snapshot](a-briefly-full-disk-refused-every-snapshot.md)
- [A broken connection wasted a long copy](a-broken-connection-wasted-a-long-copy.md)
- [A call outlived its node](a-call-outlived-its-node.md)
- [A plain phone's reply waited for the office](a-callback-waited-for-the-office.md)
- [A closed courier still held its address](a-closed-courier-still-held-its-address.md)
- [A credit in a lost volume stayed pending at a source that was restarted too](a-credit-in-a-lost-volume-stays-pending-at-a-restarted-source.md)
- [A current disk was taken for an old one, and its region stayed stopped](a-current-disk-was-taken-for-an-old-one.md)
- [A dead leaver kept its vote, and a living one lost it](a-dead-leaver-kept-its-vote.md)
- [A deep audit gave up at one bad node, and did not say why](a-deep-audit-gave-up-at-one-bad-node.md)
- [A drive that was loaded before a swap never delivered](a-drive-loaded-before-a-swap-never-delivered.md)
- [A drive that waited at a hub through a swap never delivered](a-drive-that-waited-at-a-hub-through-a-swap-never-delivered.md)
- [After many power cuts, most of a sound drive was skipped](a-drive-was-half-skipped-after-many-power-cuts.md)
- [One failed write while a snapshot was installed hung the node](a-failed-install-hung-the-node.md)
- [After a kill and then a pulled stick, a file had to be put back by hand](a-file-must-be-put-back-by-hand-after-a-kill-and-a-pull.md)
- [A follower never mended a history with no state and no key id](a-follower-never-mended-a-history-with-no-state-or-key-id.md)
- [A forged outcome made every confirmation panic](a-forged-outcome-made-every-confirmation-panic.md)
- [An activation that a restore had forgotten still switched the network](a-forgotten-activation-switched-the-network.md)
- [A forgotten statement hid a halt from the peer](a-forgotten-statement-hid-a-halt.md)
- [At level 2 a forgotten statement hides a halt from the peer](a-forgotten-statement-hides-a-halt-at-level-2.md)
- [A forwarder exited after an outage with a wrong clock](a-forwarder-exited-after-an-outage-with-a-wrong-clock.md)
- [A forwarder of webhooks exited while its purse was in doubt](a-forwarder-exited-at-a-purse-in-doubt.md)
- [A forwarder exited on a key that came back](a-forwarder-exited-on-a-key-that-came-back.md)
- [A founder whose ledger hung at its first write did not know it](a-founders-first-write-was-not-watched.md)
- [A grant had no room for two backup keys](a-grant-had-no-room-for-two-backup-keys.md)
- [An island with only a boat reached only its ports of call](a-harbour-kept-a-boats-cargo-for-others.md)
- [A killed node filled its own disk with a copy, and never came back](a-killed-node-had-no-room-for-its-copy.md)
- [A large parcel never fitted a relay's leader that was short of disk](a-large-parcel-never-fitted-a-leader-short-of-disk.md)
- [A large payroll was never answered in the console](a-large-payroll-was-never-answered-in-the-console.md)
- [A relay's leader that was short of disk swallowed all cargo](a-leader-short-of-disk-swallowed-relayed-cargo.md)
- [A leader that could not be called stopped all credits](a-leader-that-could-not-be-called-stopped-all-credits.md)
- [A leader that alone could not call out kept the lead](a-leader-that-could-not-call-out-kept-the-lead.md)
- [A leader that took a snapshot dropped every order](a-leader-that-took-a-snapshot-dropped-every-order.md)
- [A living leaver lost its vote before a dead one](a-living-leaver-lost-its-vote.md)
- [A load from a follower left relayed cargo behind](a-load-from-a-follower-left-relayed-cargo-behind.md)
- [A long purse could keep a confirmation from being made](a-long-purse-kept-a-confirmation-from-being-made.md)
- [A region that had lost a volume could never be backed up again](a-lost-volume-ended-all-backups.md)
- [One lost volume stopped all trade with a neighbour](a-lost-volume-stopped-all-trade-with-a-neighbour.md)
- [A relay that lied swallowed others' cargo](a-lying-relay-swallowed-cargo.md)
- [A new cap did not return a held export that was late or recalled](a-new-cap-kept-what-could-never-be-credited.md)
- [A node hung when its log was not read](a-node-hung-when-its-log-was-not-read.md)
- [A node that was killed for a moment needed a whole copy, and had no room for one](a-node-killed-for-a-moment-needed-a-whole-copy.md)
- [A sound node that had missed 256 elections never came back](a-node-that-missed-256-elections-never-came-back.md)
- [A node waited for a snapshot that nobody had](a-node-waited-for-a-snapshot-that-nobody-had.md)
- [A node whose balance had gone bad in memory never started again](a-node-with-a-bad-balance-never-started-again.md)
- [A parcel longer than every window never arrived if either end was off between them](a-parcel-longer-than-every-window-never-arrived.md)
- [A patch deleted a volume that was arriving](a-patch-deleted-a-volume-that-was-arriving.md)
- [A phone that a revived key added could not spend the purse](a-phone-added-by-a-revived-key-cannot-spend-the-purse.md)
- [A phone with no signal could not pay after its region's time was put back](a-phone-with-no-signal-forgot-the-era.md)
- [A plain phone could not pay without the archive](a-plain-phone-could-not-pay-without-the-archive.md)
- [A power cut just after a gap in the log was crossed stopped the region](a-power-cut-just-after-crossing-a-gap-stopped-the-region.md)
- [A purse misses a recovery if a registrar retires](a-purse-misses-a-recovery-if-a-registrar-retires.md)
- [A purse's forwarder exited if it started before the nodes](a-purses-forwarder-exited-if-it-started-before-the-nodes.md)
- [A quiet feed over HTTP/2 was reset](a-quiet-feed-over-http2-was-reset.md)
- [A refill filled every disk, and shut members out](a-refill-filled-every-disk.md)
- [A region that was added after a restart crashed on all its nodes](a-region-added-after-a-restart-crashed.md)
- [A region that only calls was not given amendments](a-region-that-only-calls-gets-no-amendment.md)
- [A relay cleared its hold by an older charter, and kept parcels that nobody could open](a-relay-cleared-its-hold-by-an-older-charter.md)
- [A relay's load deleted the source's sound exports from a drive](a-relay-deleted-the-sources-sound-exports.md)
- [A relay never offered a skipped parcel again](a-relay-never-offered-a-skipped-parcel-again.md)
- [A relay that was off between short windows starved a source](a-relay-that-was-off-between-windows-starved-a-source.md)
- [A relay with no room still drew the cargo](a-relay-with-no-room-drew-the-cargo.md)
- [A removed wallet never settled the receipt of a sale](a-removed-wallet-never-confirmed-a-paid-sale.md)
- [A restore seated a dead node in place of its spare](a-restore-seated-a-dead-node.md)
- [A returning node stopped a region that had two full disks](a-returning-node-stopped-a-region-with-full-disks.md)
- [The correction of a sale stopped all five nodes, at every start](a-sales-correction-stopped-all-five-nodes.md)
- [A second key's copy pushed cargo that fitted its quota off a relay](a-second-copy-pushed-cargo-off-a-relay.md)
- [A line that the peer skipped counted as told](a-skipped-line-is-not-sent-again.md)
- [A follower that was steadily behind stopped exports](a-slow-follower-stopped-exports.md)
- [A slow line stopped feeds and statements](a-slow-line-stopped-feeds-and-statements.md)
- [A relay that was slow to answer was sent only questions](a-slow-relay-was-sent-only-questions.md)
- [A spare that led kept a crossed swap unsigned](a-spare-that-led-kept-a-crossed-swap-unsigned.md)
- [A spare whose key had been rotated was refused](a-spare-with-a-rotated-key-was-refused.md)
- [A stalled drive stopped the archive, with no alarm](a-stalled-drive-stopped-the-archive.md)
- [A start that was mended from its mark wrote a passing gap down for good](a-start-mended-from-its-mark-wrote-a-passing-gap-down.md)
- [A successor waited too long for its vote](a-successor-waited-too-long-for-its-vote.md)
- [A successor said that it was ready before it had a vote, and two lost disks then stopped the region](a-successor-was-ready-before-it-voted.md)
- [A swap was spent on a spare that could not serve](a-swap-was-spent-on-a-spare-that-could-not-serve.md)
- [A thaw left a replaced purse's money behind](a-thaw-left-a-replaced-purses-money-behind.md)
- [A thief blocks mandates until the year ends](a-thief-blocks-mandates-until-the-year-ends.md)
- [A thief's debt on the budget outlived a recovery](a-thiefs-debt-outlived-a-recovery.md)
- [A till's first closing needed the archive](a-tills-first-closing-needed-the-archive.md)
- [A volume that had rotted alike on all five nodes stopped `confirm`](a-volume-rotten-on-all-five-nodes-stopped-confirm.md)
- [A wallet could not pay once its storage was closed](a-wallet-could-not-pay-once-its-storage-was-closed.md)
- [A wallet stays in doubt once its purse is replaced](a-wallet-stays-in-doubt-once-its-purse-is-replaced.md)
- [Two alarms stopped the restarts of an upgrade](alarms-stopped-a-rolling-upgrade.md)
- [A region with archived volumes could not confirm its trade](an-archive-kept-a-region-from-confirming.md)
- [An authority that was no certificate could be signed](an-authority-that-was-no-certificate-was-signed.md)
- [An emptied node never healed on a slow link](an-emptied-node-never-healed-on-a-slow-link.md)
- [An emptied node never returned, since each change of leader wasted its copy](an-emptied-node-never-returned.md)
- [An emptied node never started if `relay_through` named a region that had joined later](an-emptied-node-refused-its-own-hub.md)
- [An excuse never reached a voter that was being replaced](an-excuse-never-reached-a-voter-that-was-being-replaced.md)
- [An inheritance could not begin while the follower was away](an-inheritance-waited-for-the-follower.md)
- [An interrupted import could not be repeated once the node had started](an-interrupted-import-could-not-be-repeated.md)
- [An interrupted inheritance hid how to finish it](an-interrupted-inheritance-hid-how-to-finish.md)
- [One officer's uploads hold up backups and drives](an-officers-uploads-hold-up-backups-and-drives.md)
- [An operator could not decide for a node of the previous release](an-operator-could-not-decide-for-an-old-node.md)
- [An overtaken boat was never unloaded while a volume could not be read](an-overtaken-boat-was-never-unloaded.md)
- [An unreadable sector kept a node down](an-unreadable-sector-kept-a-node-down.md)
- [The certificate authority could not be replaced, and nothing warned that certificates would lapse](authority-could-not-be-replaced.md)
- [A backup waited for ever on a silent node](backup-waited-for-a-silent-node.md)
- [Batches stuck to a node that was catching up](batches-stuck-to-a-lagging-node.md)
- [Busy hosts shut out the phones behind one address](busy-hosts-shut-out-phones-behind-one-address.md)
- [Cargo for a dark region used up a relay's quota](cargo-for-a-dark-region-used-up-a-relay.md)
- [Cargo never crossed two relays if every region was off between its windows](cargo-never-crossed-two-relays-that-were-off-between-windows.md)
- [Cargo went on resting after a fence was lifted](cargo-went-on-resting-after-a-fence-was-lifted.md)
- [A drafted correction stopped every node](correction-stopped-every-node.md)
- [Corrections fill a cap though the forgotten trade was balanced](corrections-filled-a-cap-with-balanced-trade.md)
- [`corrections` held all of a region's trade in memory](corrections-held-all-trade-in-memory.md)
- [A dead second device kept its node down](dead-mark-device-kept-a-node-down.md)
- [Unsettled exports in a lost volume never settled](exports-in-a-lost-volume-never-settle.md)
- [Failed reads of the log at one start were taken for rot for good](failed-reads-of-the-log-were-taken-for-rot-for-good.md)
- [Each failed start left a log segment behind](failed-starts-left-log-segments.md)
- [Five new nodes stranded the follower](five-new-nodes-stranded-the-follower.md)
- [Founders that held one amendment under different signatures never met](founders-with-other-signatures-never-met.md)
- [Four nodes that lacked a volume waited for a successor that had never run, and that nobody could excuse](four-nodes-waited-for-a-successors-word-on-a-volume.md)
- [Four nodes that lacked a volume waited for ever for the fifth, though it was excused](four-nodes-waited-for-the-fifths-word-on-a-volume.md)
- [Go 1.28 could not build the program](go-1-28-could-not-build-the-program.md)
- [Under a low limit on files, idle phones took them all](idle-phones-took-every-file-under-a-low-limit.md)
- [Imports that waited in a lost volume held up all others](imports-in-a-lost-volume-held-up-others.md)
- [A stolen key's junk held older exports on a ferry for good](junk-held-old-exports-on-a-ferry-for-good.md)
- [Keys that left home at level 1 do not reach a purse after the switch](keys-of-level-1-do-not-land-after-the-switch.md)
- [A killed founding or restore could not be repeated](killed-founding-or-restore-could-not-be-repeated.md)
- [A key whose making was killed could not be made again](killed-key-could-not-be-made-again.md)
- [Links are paused again after the last operator is suspended](links-stay-paused-after-the-last-operator-is-suspended.md)
- [Loads kept failing behind inbound cargo, and --new failed for good](loads-failed-behind-inbound-cargo.md)
- [Lost machines that heard of a restore halted the living region's trade](lost-machines-halted-the-living-region.md)
- [An empty start wiped the mark, and a power cut could tear it](marks-failed-when-needed.md)
- [After a mend, one branch refused every later amendment](mended-branch-refused-later-amendments.md)
- [Mending a log's last write hid the sound entries before a gap](mending-the-last-write-hid-sound-entries.md)
- [New terms left a purse empty when an old grant was refused](new-terms-left-a-purse-empty.md)
- [An order stayed "not confirmed" for ever once the device had a new key](old-keys-order-never-confirmed.md)
- [One bad bit stopped a pair's exports on a ferry for good](one-bad-bit-stopped-a-ferrys-exports.md)
- [One bad block on one node stopped every backup](one-bad-block-stopped-every-backup.md)
- [One boat, once, stopped all relaying between two regions](one-old-boat-stopped-all-relaying.md)
- [`pending` held all of a firm's exports in memory](pending-held-every-export-in-memory.md)
- [A charter could have a quorum that signs no order, or one that forks](quorum-that-could-not-work.md)
- [Reads that failed now and then condemned five sound stores](reads-that-failed-now-and-then-condemned-five-sound-stores.md)
- [`recover` never agreed with homes that held a newer amendment](recover-never-agreed-with-homes-that-held-a-newer-amendment.md)
- [`recover` never ended if a debtor's purse was closed](recover-never-ended-with-a-closed-purse.md)
- [One rotten volume kept `recover` from drafting any correction](recover-never-ended-with-a-rotten-volume.md)
- [`recover` stopped at a fork that had been mended](recover-stopped-at-a-mended-fork.md)
- [`recover` stuck on a voided draft](recover-stuck-on-a-voided-draft.md)
- [`recover --wait` waited for a flag that it had not been given](recover-waited-for-a-flag.md)
- [`recover` was stuck at a swap that only the backup knew](recover-was-stuck-at-a-swap-that-only-the-backup-knew.md)
- [Cargo in a chain of relays never arrived once its destination had replaced all five nodes](relays-kept-cargo-that-nobody-could-open.md)
- [`resend` failed for ever on the recovery of a forgotten account](resend-failed-for-ever-on-a-forgotten-account.md)
- [A region could not be restored without four of its five homes](restore-needed-four-old-homes.md)
- [A retry waited for ever behind a suspended command](retry-waited-for-a-suspended-command.md)
- [A fork in which both branches added a region under one id could not be mended](rival-regions-under-one-id-cannot-be-mended.md)
- [Rot in all five logs stopped a region, though each entry had sound copies](rot-in-all-five-logs-stops-the-region.md)
- [Rot in a record without entries, in all five logs, stops a region](rot-in-an-empty-record-of-all-five-logs-stops-the-region.md)
- [One flipped bit in the header of three logs stopped the region](rot-in-three-log-headers-stopped-the-region.md)
- [Rot in the newest record of three logs stopped a region](rot-in-three-newest-records-stops-the-region.md)
- [A region stayed stopped though sound copies of all its last entries were in reach](rotten-logs-could-not-take-each-others-entries.md)
- [Ruined headers in three logs stop the region, even if their segments held nothing](ruined-headers-in-three-logs-stop-the-region.md)
- [Short windows starved one of a relay's sources](short-windows-starved-a-relays-source.md)
- [Shutdown returned while its address was in use](shutdown-returned-with-its-address-in-use.md)
- [In a large and busy network, only the first regions' statements spread](statements-of-later-regions-never-spread.md)
- [The deep audit holds every till sale in memory](the-deep-audit-holds-every-sale-in-memory.md)
- [The demo's wallet lost its purses at the second visit](the-demos-wallet-lost-its-purses-at-the-second-visit.md)
- [The follower stopped for good at a lost folder or a swapped note](the-follower-stopped-at-a-lost-folder-or-a-swapped-note.md)
- [The follower waited ever longer for dead nodes](the-follower-waited-ever-longer-for-dead-nodes.md)
- [The follower's word stopped local payments, with no way out](the-followers-word-stopped-payments-with-no-way-out.md)
- [The gateway hung when its log stalled](the-gateway-hung-when-its-log-stalled.md)
- [The gateway kept its old certificate](the-gateway-kept-its-old-certificate.md)
- [The log was trimmed past a copy in progress](the-log-was-trimmed-past-a-copy.md)
- [The scrub began again at each start](the-scrub-began-again-at-each-start.md)
- [The shipped unit and container could not do what the runbook said](the-shipped-unit-could-not-follow-the-runbook.md)
- [The source's load did not mend a relay's damaged control](the-sources-load-did-not-mend-a-relays-file.md)
- [The till asked for a code again, and its camera ignored it](the-tills-camera-ignored-a-code-shown-again.md)
- [The time stayed ahead for good after clocks were set one at a time](the-time-stayed-ahead-of-clocks-that-were-set-in-steps.md)
- [The TypeScript client never left a silent node](the-typescript-client-never-left-a-silent-node.md)
- [The upgrade drill waited for a retired purse to be topped up](the-upgrade-drill-waited-at-a-retired-purse.md)
- [The wallet threw an error while a purse was replaced](the-wallet-threw-while-a-purse-was-replaced.md)
- [Three intact nodes paid nothing after a blackout](three-nodes-paid-nothing-after-a-blackout.md)
- [One bad bit in each of three logs ended a region](three-rotten-logs-ended-a-region.md)
- [Three rotten logs stopped a region whose sound ones were a write behind](three-rotten-logs-stopped-a-region-whose-sound-ones-were-behind.md)
- [A rotten block in three stores stopped a region at a plain restart](three-rotten-stores-ended-a-region.md)
- [Today's mistake could not be asked back without the archive](todays-mistake-needed-the-archive.md)
- [Two branches of a charter gave the next id to different regions](two-branches-gave-the-next-id-to-different-regions.md)
- [Two damaged disks stopped a region that had just been restored](two-damaged-disks-stopped-a-region-just-restored.md)
- [Two new disks waited for each other over a volume that was lost](two-new-disks-waited-for-each-other-over-a-lost-volume.md)
- [Two nodes that had set aside the only copies of a volume waited for each other](two-stores-set-aside-waited-for-each-other.md)
- [The TypeScript client resent a voided order for ever](typescript-resent-a-voided-order-for-ever.md)
- [An unload dropped a confirmation that came with its swap](unload-dropped-a-confirmation-that-came-with-its-swap.md)
- [Vanished readers kept their feeds](vanished-readers-kept-their-feeds.md)
- [`vouch` refused a node that was being replaced](vouch-refused-a-node-that-was-being-replaced.md)
- [After a restore a wallet could never use its purse there again](wallet-lost-its-purse-after-a-restore.md)
- [Webhooks clung to a dead connection](webhooks-clung-to-a-dead-connection.md)
- [Webhooks ended when a purse was replaced](webhooks-end-when-a-purse-is-replaced.md)
- [Webhooks wait for a lost volume](webhooks-wait-for-a-lost-volume.md)

## Security

**Open**

- [A drive gives its bearer the amount of a lone payment](a-drive-gives-away-a-lone-amount.md)
- [A last key that was reported before level 5 still reads](a-last-key-reported-before-level-5-still-reads.md)
- [Phones trust a stolen node's certificate after the node is replaced](phones-trust-a-stolen-nodes-certificate.md)
- [Three old machines can sign where no news has come](three-old-machines-sign-where-no-news-has-come.md)

**Limits**

- [A dismissal goes back with every disk](a-dismissal-goes-back-with-every-disk.md)
- [A thief who keeps changing a limit can hold off a lower one](a-thief-can-hold-off-a-lower-limit.md)

**Fixed**

- [A backup brought another past of the charter](a-backup-brought-another-past-of-the-charter.md)
- [A backup verified with a false stop in it, or with a cure in the wrong place](a-backup-with-a-false-stop-or-cure-verified.md)
- [A cap that a thief forged while a region was being restored outlasted the cure](a-cap-forged-during-a-restore-outlasts-the-cure.md)
- [A cap was filled a second time after a restore](a-cap-was-filled-again-after-a-restore.md)
- [A captured region brings every other region's disks low in a week](a-captured-region-brings-disks-low.md)
- [A chosen id made an old cap, recovery or thaw good again](a-chosen-id-revived-an-old-draft.md)
- [A contact could be changed without the PIN](a-contact-could-be-changed-without-the-pin.md)
- [A crowd of accounts fills a region's disks](a-crowd-of-accounts-fills-a-disk.md)
- [A dismissed follower came back, with a dropped backup key](a-dismissed-follower-came-back.md)
- [A dismissed registrar's key goes on reading the treasury](a-dismissed-registrars-key-reads-the-treasury.md)
- [A dismissed treasurer still read the treasury](a-dismissed-treasurer-still-read-the-treasury.md)
- [A drafter could hide parts of a reconciliation from its signers](a-drafter-hid-parts-of-a-reconciliation.md)
- [What a false key history did outlived the next cure](a-false-key-history-outlived-the-next-cure.md)
- [A feed outlasts the suspension of its key](a-feed-outlasts-the-suspension-of-its-key.md)
- [A few accounts fill a region's disks](a-few-accounts-fill-a-disk.md)
- [A forger joins an honest sender's line](a-forger-joins-an-honest-senders-line.md)
- [A forgotten purse kept its keys, if its successor's first load was refused](a-forgotten-purse-outlived-a-successor-whose-load-was-refused.md)
- [A freeze that a restore forgot is lost, if a thief then states it again](a-freeze-that-a-thief-restated-is-forgotten.md)
- [A hoarder of connections had other hosts' hedges reset](a-hoarder-had-others-hedges-reset.md)
- [A peer's lost volume hid a revocation](a-lost-volume-hid-a-revocation.md)
- [A member's purses multiplied his budget](a-members-purses-multiplied-his-budget.md)
- [After a mend, a backup could bring any earlier past of the charter](a-mend-excuses-any-earlier-route.md)
- [A parcel of a format to come jammed a relay](a-parcel-of-a-format-to-come-jammed-a-relay.md)
- [Below level 3, a plain phone's key has every right](a-plain-phones-key-has-every-right-at-level-2.md)
- [A purse does not know that a key is confined](a-purse-does-not-know-that-a-key-is-confined.md)
- [A purse of level 1 keeps its old rules for as long as it lies idle](a-purse-of-level-1-keeps-its-old-rules.md)
- [A purse that was named again revived a revoked key](a-purse-that-was-named-again-revived-a-key.md)
- [A raised budget is on no record](a-raised-budget-is-on-no-record.md)
- [A recovery adds a key that was revoked first](a-recovery-adds-a-key-that-was-revoked-first.md)
- [A refusal named the purses that other people had paid](a-refusal-named-other-peoples-purses.md)
- [A refused order dropped a saved revocation](a-refused-order-dropped-a-saved-revocation.md)
- [A registrar saw the treasury's balance](a-registrar-saw-the-treasurys-balance.md)
- [A registrar's retry dropped her saved lowering](a-registrars-retry-dropped-her-saved-lowering.md)
- [A replaced authority came back, if it was written differently](a-replaced-authority-returned.md)
- [A hand-over's first signature still counts after it is replaced](a-replaced-first-signature-still-counts.md)
- [A replaced purse buys more names, and uses up its region's purses](a-replaced-purse-buys-more-names.md)
- [A replaced purse forgets a revocation](a-replaced-purse-forgets-a-revocation.md)
- [In a region that had once been restored, every later restart let a forged statement set its caps](a-restart-let-a-forged-statement-set-caps.md)
- [A restore could double the charter's cap on inflow](a-restore-doubles-the-charters-cap.md)
- [A restore forgets a cap, if no statement brings it back before the region reopens](a-restore-forgets-a-cap-that-nobody-heard-of.md)
- [A restore forgot the caps set since its backup, though other regions had heard from it since](a-restore-forgets-newer-caps.md)
- [A restore revives a revoked plain phone](a-restore-revives-a-revoked-plain-phone.md)
- [A restore revokes a plain phone that nobody revoked](a-restore-revokes-a-plain-phone-that-nobody-revoked.md)
- [A revived purse escaped a freeze](a-revived-purse-escaped-a-freeze.md)
- [A revoked key reads a purse that is in doubt](a-revoked-key-reads-a-purse-in-doubt.md)
- [A revoked key writes to the log for nothing](a-revoked-key-writes-to-the-log-for-nothing.md)
- [A revoked key reads and cancels if it was the last](a-revoked-last-key-still-reads-and-cancels.md)
- [A right outlives the key that gave it](a-right-outlives-the-key-that-gave-it.md)
- [A roll's preview searches the cards off the record](a-roll-searches-the-cards-off-the-record.md)
- [A revoked key stayed, if its account had been stopped before the purse's region was restored](a-second-loss-found-the-account-stopped-already.md)
- [A second tab replaced the PIN without knowing it](a-second-tab-replaced-the-pin.md)
- [The Go client trusted a stolen API key after its node was replaced](a-stolen-api-key-outlives-its-node.md)
- [A stranger's recovery copy was read in place of a sound file](a-strangers-recovery-copy-was-read-for-a-file.md)
- [A suspended operator's follower came back](a-suspended-operators-follower-came-back.md)
- [A suspended treasurer's standing allowances went on](a-suspended-treasurers-allowances-went-on.md)
- [A stranger's swollen certificates could take gigabytes at the peer and link ports](a-swollen-certificate-took-gigabytes-at-the-peer-and-link-ports.md)
- [A thief barred a member from a purse that she had yet to load](a-thief-barred-a-member-from-a-purse-to-come.md)
- [A thief can bring back a cap while a region is being restored, and it outlasts the cure](a-thief-can-revive-a-cap-during-a-restore.md)
- [A thief reads a purse after the cure](a-thief-reads-a-purse-after-the-cure.md)
- [A thief's standing allowance outlived the recovery](a-thiefs-allowance-outlived-the-recovery.md)
- [A thief's raise of the limit outlasts his key](a-thiefs-raise-of-the-limit-outlasts-his-key.md)
- [A thief's request to end the daily limit outlasted the recovery](a-thiefs-raise-outlasted-the-recovery.md)
- [A thief's revocation at a purse froze the account at home](a-thiefs-revocation-froze-the-home-account.md)
- [A thief's revocation at a purse stands if its home was restored too](a-thiefs-revocation-stands-if-home-was-restored-too.md)
- [A treasurer passed his daily limit by a standing allowance](a-treasurer-passed-his-limit-by-an-allowance.md)
- [A treasurer could read another region's treasury](a-treasurer-read-another-regions-treasury.md)
- [An accomplice with forged money can get his region's large exports refused](accomplice-fills-an-honest-regions-share.md)
- [With a few payments, an accomplice stopped all his region's exports](an-accomplice-stopped-his-regions-small-payments.md)
- [An officer's key could be the follower's](an-officers-key-could-be-the-followers.md)
- [An officer's pass went in a hedge's URL](an-officers-pass-went-in-a-hedges-url.md)
- [An old thaw ended a freeze that named a replaced purse](an-old-thaw-ends-a-freeze-of-a-replaced-purse.md)
- [An operator's key could hold an office](an-operators-key-could-hold-an-office.md)
- [Clearing a site's data lifted the PIN](cleared-site-data-lifted-the-pin.md)
- [Dismissed trustees' keys set a cap during a restore](dismissed-trustees-set-a-cap-during-a-restore.md)
- [A doctored backup verified, and sent a member's loads to its keeper](doctored-backup-verified.md)
- [`enrol` ignored the passphrase](enrol-ignored-the-passphrase.md)
- [A false copy of the charter stayed on a phone, and diverted payments](false-charter-stays-on-the-phone.md)
- [False headers stayed in the wallet's cache](false-headers-stayed-in-the-cache.md)
- [One false page stayed in the wallet's cache, and diverted payments](false-page-stayed-in-the-cache.md)
- [Copies of an early order, and forgeries in many names, kept payers out](forgeries-and-copies-kept-payers-out.md)
- [Former trustees took a restored region, and minted](former-trustees-took-a-restored-region.md)
- [A stranger still held gigabytes by HTTP/2, in four ways](http2-found-four-more-ways-to-hold-memory.md)
- [HTTP/2 held uncounted memory after its handlers had returned](http2-held-memory-after-its-handlers.md)
- [Idle sockets on the peer port kept nodes from reconnecting](idle-sockets-kept-peers-out.md)
- [Junk that a relay left on a drive kept the true cargo off it](junk-from-a-relay-kept-cargo-off-a-drive.md)
- [A killed rotation kept retired secrets for ever](killed-rotation-kept-retired-secrets.md)
- [Accounts that listed a member's key later hid her own](later-accounts-hid-a-members-own.md)
- [Any key listed every member's name, by counting](names-were-listed-by-counting.md)
- [One forged export made a region refuse every import](one-forgery-shut-out-every-region.md)
- [One checkpoint key keeps its region's true cargo off a relay](one-key-keeps-true-cargo-off-a-relay.md)
- [One peer's sweeps held up the waiting exports of every later peer](one-peers-sweeps-held-up-every-later-peer.md)
- [One registrar can raise the budget of their own account](one-registrar-can-raise-their-own-budget.md)
- [One registrar could use up a region's accounts for good](one-registrar-used-up-every-account.md)
- [Another site turned one tap into an enrolment](one-tap-enrolled-a-stranger.md)
- [One traveller spends the budget that all his region's purses share](one-traveller-spends-the-shared-budget.md)
- [Another region's empty purses took every feed](purses-took-every-feed.md)
- [Registrars could recover a purse that a thief had made up](registrars-recovered-a-purse-that-a-thief-made-up.md)
- [`resend` raised a limit that a registrar had lowered under `--id`](resend-raised-a-limit-that-was-lowered-under-an-id.md)
- [Retired keys could halt a stream for ever after](retired-keys-could-halt-a-stream.md)
- [Retired keys can forge an export of their own time that has yet to arrive](retired-keys-forge-what-is-still-at-sea.md)
- [Retired keys could make a parcel that was early for ever](retired-keys-made-a-parcel-that-was-early-for-ever.md)
- [Retired keys minted at a region that was added later, or was fenced](retired-keys-minted-at-a-new-or-fenced-region.md)
- [Retired keys minted where only the amendment had arrived](retired-keys-minted-before-the-statement.md)
- [Whoever sent an order learnt the payer's balance](sender-learns-the-payers-balance.md)
- [A small entry read every root that a statement had vouched for](small-entries-read-every-vouched-root.md)
- [Statements give any stranger the amount of a lone payment](statements-give-away-a-lone-amount.md)
- [A stranger held a gigabyte of a node with requests that nobody counted](stranger-held-uncounted-streams.md)
- [The gateway's thief could take over every linked account](the-gateways-thief-could-take-over-every-account.md)
- [The leader's stolen key keeps its region's true cargo off a relay](the-leaders-stolen-key-keeps-cargo-off-a-relay.md)
- [The limits on what strangers hold added up to more than a node has](the-limits-on-strangers-did-not-add-up.md)
- [The TypeScript client takes a node's charter](the-typescript-client-takes-a-nodes-charter.md)
- [TLS gathered a quarter of a megabyte for a stranger after the handshake](tls-gathered-a-long-message-after-the-handshake.md)
- [Trustees lifted a fence without the cap that they themselves had signed](trustees-lifted-a-fence-without-the-cap-they-had-signed.md)
- [Two rotations in one split lengthened the oldest keys' time](two-rotations-lengthened-the-oldest-keys-time.md)
- [Bodies that nothing read were not counted](unread-bodies-were-not-counted.md)

## Under load

**Open**

- [Two silent nodes on a busy host keep members waiting](two-silent-nodes-on-a-busy-host-keep-members-waiting.md)

**Fixed**

- [The passes of a batch were checked with no turn at a core](a-batchs-passes-took-no-turn.md)
- [A crowded door shut the follower out](a-crowded-door-shut-the-follower-out.md)
- [A leader whose network alone was slow was never replaced](a-distant-leader-was-never-replaced.md)
- [A node that had just started let strangers overtake a payer](a-fresh-node-was-unfair-to-a-payer.md)
- [A full thin terminal hung up on its own calls](a-full-thin-terminal-hung-up-on-its-own-calls.md)
- [A client that closed its sending half got no receipt](a-half-closed-client-got-no-receipt.md)
- [A hello in two segments hid a hedge](a-hello-in-two-segments-hid-a-hedge.md)
- [A hung node and a closed port passed for a crush](a-hung-node-and-a-closed-port-passed-for-a-crush.md)
- [One hung node added ten seconds to every scan](a-hung-node-held-up-every-scan.md)
- [A load gave up on a busy region, whatever its timeout](a-load-gave-up-on-a-busy-region.md)
- [A new leader took long to reopen its links](a-new-leader-took-long-to-reopen-its-links.md)
- [A node that was out of touch loosened its budgets](a-node-out-of-touch-loosened-its-budgets.md)
- [A node with no room to keep its old ledger filled its disk twice a second](a-node-with-no-room-to-keep-its-ledger-never-rested.md)
- [A press gave up on a busy region before its order was sent](a-press-gave-up-before-its-order.md)
- [A raised cap let in one run to an entry](a-raised-cap-let-in-one-run-to-an-entry.md)
- [A redirect sent cargo by relays too](a-redirect-sent-cargo-by-relays-too.md)
- [A node that had just started told clients that others were absent](a-restarted-node-called-others-absent.md)
- [A restarted node took the lead in a split](a-restarted-node-took-the-lead-in-a-split.md)
- [A scan gives up during a stall of ten seconds](a-scan-gives-up-during-a-stall.md)
- [A starved region held elections without end](a-starved-region-held-elections-without-end.md)
- [One traveller's keys and limits held up every payment](a-travellers-changes-held-up-every-payment.md)
- [A traveller's revocation waited behind batches while the lost key spent](a-travellers-revocation-waited-behind-batches.md)
- [A trial of the labels that lost to a hedge cost a day without them](a-trial-that-lost-to-a-hedge-cost-a-day.md)
- [Abandoned connections left dials no room to wait](abandoned-connections-left-dials-no-room.md)
- [An export that had room under a cap waited for minutes in a flood](an-export-that-fitted-waited-minutes-under-a-cap.md)
- [An interrupted restore left a second ledger on the disk](an-interrupted-restore-left-a-ledger-on-the-disk.md)
- [Cancels of held exports blocked their stream](cancels-of-held-exports-blocked-the-stream.md)
- [Cancels shattered a drive's load](cancels-shattered-a-load.md)
- [Closed connections stayed in memory, and a besieged node took no payment](closed-connections-stayed-in-memory.md)
- [Each hung leader doubled the next stall of trade](each-hung-leader-doubled-the-next-stall-of-trade.md)
- [Each plain phone made the gateway slower for all](each-phone-made-the-gateway-slower.md)
- [Phones that had finished paying evicted the operator's connections](finished-phones-evicted-the-operator.md)
- [Lone cancels delayed payments](lone-cancels-delayed-payments.md)
- [Members went unanswered with two nodes down, and after a stall](members-went-unanswered-with-two-nodes-down.md)
- [The new pages swamped nodes of level 1](new-pages-swamped-nodes-of-level-1.md)
- [One late check ended every feed on a node](one-late-check-ended-every-feed.md)
- [One lost parcel of cancels held all of a pair's exports](one-lost-parcel-of-cancels-held-a-whole-pair.md)
- [One member's refunds held up everybody's payments and reads](one-members-refunds-held-up-everybody.md)
- [One slow answer delayed the next scan's hedge by as much](one-slow-answer-delayed-the-next-hedge.md)
- [One stall slowed the next failover](one-stall-slowed-the-next-failover.md)
- [Phones that waited kept a crush going](phones-that-waited-kept-a-crush-going.md)
- [A treasurer's previews held up every payment](previews-of-a-payroll-held-up-payments.md)
- [Purses that were founded in succession were weighed too lightly](purses-founded-in-succession-were-weighed-too-lightly.md)
- [Restarting the nodes in turn kept members waiting](restarting-the-nodes-in-turn-kept-members-waiting.md)
- [Sales waited behind a flood at the tills of traders who had a purse abroad](sales-waited-behind-a-flood-if-the-trader-had-a-purse.md)
- [Scans went unanswered after a crush](scans-went-unanswered-after-a-crush.md)
- [Several travellers' changes could hold up every payment](several-travellers-changes-held-up-every-payment.md)
- [Sockets that sent nothing evicted a member's dial from the same address](silent-sockets-evicted-their-hosts-newest-dial.md)
- [Spreadsheets took a node past its memory](spreadsheets-took-a-node-past-its-memory.md)
- [Stalls hid that the follower was awaited](stalls-hid-that-the-follower-was-awaited.md)
- [Stranded exports settled one to an entry](stranded-exports-settled-one-to-an-entry.md)
- [The filter of ids filled with age, and was rebuilt at every start](the-id-filter-filled-with-age.md)
- [Three costs grew with a region's rows](three-costs-grew-with-a-regions-rows.md)
- [Three nodes gave up their leader at each stall](three-nodes-gave-up-their-leader-at-each-stall.md)
- [Two booting nodes were taken for a crush](two-booting-nodes-were-taken-for-a-crush.md)
- [Two silent nodes left no slack](two-silent-nodes-leave-no-slack.md)
- [Wallets of a migrated network fetched the charter after every answer](wallets-of-a-migrated-network-fetched-the-charter-for-ever.md)
- [Records that list revoked keys cost too much to apply](words-that-list-revoked-keys-cost-too-much.md)
- [Work went on after its caller had hung up](work-went-on-after-its-caller-had-hung-up.md)

## Checks that excused too much

**Fixed**

- [A doctored backup could drop a revocation or a freeze that only a purse remembers](a-doctored-backup-can-drop-what-only-a-purse-remembers.md)
- [A doctored backup could change which of a peer's words on keys count](a-doctored-backup-could-change-whose-word-on-keys-counts.md)
- [A doctored backup could misstate paid sales, and payments between a member's purses](a-doctored-backup-could-misstate-sales-and-own-purses.md)
- [A doctored backup was refused for the wrong reason](a-doctored-backup-was-refused-for-the-wrong-reason.md)
- [A kept log's test no longer saw a shared file reused](a-kept-logs-test-no-longer-reused-a-shared-file.md)
- [A refund hid whether a charge found its purse](a-refund-hid-whether-a-charge-found-its-purse.md)
- [A tab that answered nothing was reported as an empty page](a-silent-tab-was-reported-as-an-empty-page.md)
- [A small budget hid whether a node knew that it was stale](a-small-budget-hid-whether-a-node-knew-it-was-stale.md)
- [A test had one minute in which to fill a node](a-test-had-one-minute-to-fill-a-node.md)
- [A test's reload hung as the edition changed](a-tests-reload-hung-as-the-edition-changed.md)
- [An errand kept the address of a purse that the switch retires](an-errand-keeps-the-address-of-a-retired-purse.md)
- [The drill's phones kept another time than its checker](drill-workers-kept-other-time.md)
- [No alert saw a node that kept crashing](no-alert-saw-a-crash-loop.md)
- [Neither the audit, the simulation nor the adversary knew of sales](nothing-checked-that-a-sale-is-paid-once.md)
- [The simulation's operator vouched too freely](simulated-operator-vouched-too-freely.md)
- [The simulation blamed a node for refusing to back up a rotten file](simulation-backed-up-a-rotten-node.md)
- [The simulation counted an entry's copies seldom, and loosely](simulation-counted-copies-loosely.md)
- [After one region's restore the simulation stopped judging the others](simulation-stopped-judging-after-a-restore.md)
- [Tests assumed that a leader was known, and that a batch had been paid](tests-assumed-a-leader-and-ignored-answers.md)
- [Tests took an election for a fault of the node's](tests-took-an-election-for-a-fault.md)
- [The adversary judged void statements only by what the ledger took](the-adversary-offered-void-statements-only-to-the-ledger.md)
- [The deep audit passed a recall of almost any amount](the-deep-audit-passed-a-recall-of-any-amount.md)
- [The drill blamed the ledger for outcomes that it lacked](the-drill-blamed-the-ledger-for-outcomes-that-it-lacked.md)
- [Two attacks of the hostile flood tried nothing](the-drills-far-regions-were-never-understood.md)
- [The loss oracle took a wrong homecoming for its own excuse](the-loss-oracle-took-a-wrong-homecoming-for-its-own-excuse.md)
- [The relay's test rotated a key that need not have sealed the parcel](the-relay-test-rotated-a-key-that-sealed-nothing.md)
- [The simulation believed a node that said a volume was mended](the-simulation-believed-that-a-volume-was-mended.md)
- [The simulation copied a running store file by file](the-simulation-copied-a-running-store.md)
- [The simulation spared its regions three faults](the-simulation-spared-regions-three-faults.md)
- [The simulation took a purse's doubt for a final answer](the-simulation-took-a-purses-doubt-for-final.md)
- [The storm took a client's doubt for a wrong answer](the-storm-took-a-clients-doubt-for-a-wrong-answer.md)
- [The test of a host's share paid too little](the-test-of-a-hosts-share-paid-too-little.md)
- [The test of a sweep's cost passed over no run](the-test-of-a-sweeps-cost-passed-over-no-run.md)
