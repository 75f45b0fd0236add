# A fraud examiner's review

Someone who wrote none of the code read the ledger, the audit, the orders, the Go client, the money commands, the wallet and the
till, and tried to be paid twice, to get a wrong answer, and to do wrong that the deep audit would pass. The hunt was by reading.
Each of the 18 findings was then shown by a test that failed. Fourteen were fixed at once, and the rest in a second round.

## Fixed

| What was found | The cure | Test |
|---|---|---|
| A member who paid a wrong address before a backup, and the right one after it, was charged at the treasury's cost and then refunded. She ended 70 up | What the treasury stands in for is a debt, repaid out of stranded refunds | `audit.TestAStrandedRefundFirstRepaysTheTreasuryThatStoodIn` |
| Corrections made one region at a time, as the runbook advises, left a member with 100 or with 20, according to which boat came first | And out of later corrections | `audit.TestCorrectionsComeToTheSameWhicheverRegionConfirmsFirst` |
| An unanswered thaw, sent again, lifted a later freeze. The runbook only warned of it | A thaw was dated, and now names its freeze | `ledger.TestAThawNeverUndoesAFreezeThatCameAfterItWasSigned` |
| A recovery drafted while the region's date was ahead undid a later one. Caps share the rule | Dates have since gone; see below | `ledger.TestAnOlderRecoveryNeverUndoesANewerOneWhateverTheClocksSay` |
| One registrar or treasurer who saw a draft could use up its id, and so kill a recovery, a cap or the lifting of a fence | A draft's id is kept for its kind of order | `ledger.TestNoOtherOfficerCanUseUpTheIDOfADraft` |
| A second device said of a sale that had been paid, "did not pay it. Nothing was paid" | It says only what it knows | `web.TestASaleIsPaidOnceByTwoDevicesAfterARefusal` |
| A device that had not heard of a purse offered to pay from home a sale that the purse had paid | It asks home first | `web.TestASaleIsPaidOnceByADeviceThatHasNotHeardOfThePurse` |
| `audit --deep` exited 0 on books that said they were fenced, which it holds to no statement. A lying node can say that of any books | It exits 5 | `disaster.txtar` |
| The deep audit passed a purse that had been told of a read-only or revoked key | What purses were told must be the account's states, in order | `audit.TestAPurseThatWasToldOfAKeyWithoutTheRightIsFound` |
| It passed a revocation that a purse was never told of | And must end with the present one | `audit.TestARevocationThatAPurseWasNeverToldOfIsFound` |
| It passed a second credit that was made across a restart: of an export that had gone back as stranded | Answers about closed generations are checked by their root | `audit.TestACreditOfAnExportThatWentBackAsStrandedIsFound` |
| It passed a correction that credited an import again | It is a finding. The ledger still obeys the trustees, who could as well change the balance outright | `audit.TestACorrectionThatCreditsAnImportAgainIsFound` |
| It lacked two of the ledger's rules: the order of caps, and that an invitation ends with its registrar's office | It has them | `audit.TestAnOlderOrderThatUndidANewerIsFound`, `audit.TestAnInvitationThatOutlivedItsRegistrarIsFound` |
| It condemned sound books for ever if an account was recovered during a jump of the clocks, and again after it | It no longer ranks orders by date | None is needed |

A debt could have been avoided by holding a charge back until the refund came. But the refund comes only once the fence is down,
when the member can spend it. A debt lapses with the generation, so that a treasurer who has collected it by hand does not collect it
again after the next fire.

The earlier checks missed these for two reasons. The simulation counts a charge as settled once the treasury has paid it, and the supply
does add up, so nothing asked who was left with the money. And the audit's test changes each field of each line and order, but no
record that the region sends abroad, and its story has no jump of the clocks.

## The second round

| What was left | The cure | Test |
|---|---|---|
| A purse opened after the backup got its load again, while the treasury paid for its exports. It held 40 and should have held 15 | A purse's export gives its home address, and corrections go by that | `audit.TestAPurseOpenedAfterTheBackupAnswersForItsOwnTrade` |
| A refund that a restore forgot no longer counted against its payment | Refunds of an import are summed under the export's index, which confirmations now give | `audit.TestARefundThatARestoreForgotStillCountsAgainstItsPayment` |
| Of the same class: a payment that a correction had taken back could still be refunded | It counts as refunded in full | `audit.TestAPaymentThatACorrectionTookBackCannotBeRefunded` |
| A recovery or cap that was dated in the future, and kept, undid newer ones. An undated thaw lifted any freeze | Each names the order that it replaces | `ledger.TestAnOlderRecoveryNeverUndoesANewerOneWhateverTheClocksSay`, `ledger.TestAThawNeverUndoesAFreezeThatCameAfterItWasSigned` |
| The deep audit did not check a load's `keys_as_of` | It must lie between the changes told before the load and those told after | `audit.TestALoadThatMisplacesItsKeysAmongTheChangesIsFound` |
| A recall was honoured, a new generation stranded its export, and the money stayed in the purse | The refund is sent home again | `audit.TestARecalledPurseComesHomeThoughItsExportIsStranded` |
| `pay` spent the treasury if a treasurer's key had an account that the machine had never recorded | It asks the region before it sends a new order | `retries.txtar` |

**The purse.** Its region could have told home the purse's number, but that word can be lost while an export to a third region arrives.
In the export, the address is under the source's own signature. The price is a few bytes on a purse's payments, and that the destination
learns whose purse paid. Charging the purse was not enough: a refund to its forgotten number would then have gone to the treasury, so a correction
also says whose purse the payee was.

**Orders without dates.** A ledger cannot tell an order signed today from one that was signed last year with today's date. A count of
changes has the same fault, since a draft can name the next count and wait. The id of the last order is random, and so cannot be named
before that order is drafted. It needs no clock, and the rules for dates that were ahead or had come back are gone. Offline drafters know the id of their own last
draft. A restore voids all older drafts anyway, and new ones name what the backup knows. The price is that of two drafts on one state, the first
submitted wins and not the newer, and that a cap drafted during a split with the wrong id must be drafted again.

**The recall.** Home does ask again in the new generation, but that request arrives before the refund, and finds the purse empty.

The first check of `keys_as_of` condemned sound books. The audit had been matching what a purse was told against states from before the purse
existed. It now begins at the first load, allowance or correction.

The earlier checks missed these because the supply added up in each. The simulation let the treasury stand in for any number that was
gone, and now does not for a purse's. It forgets its count of refunds when the region does, and never asks that a recalled purse ends empty.

## Left

- A restore forgets a purse's local payments, as it does anyone's. If home never heard that a load had arrived, the load goes back as stranded,
  and the treasury is left with a debt from a purse that nobody need fill.
- A payment to a forgotten purse's number, from a region that the purse never paid, went to the treasury. [Since mended](second-reading.md).
- Whoever chooses an order's id, and uses zeros or one that an old draft names, made that draft good again. [Since mended](second-reading.md).
- `pay` asks only the treasury's own region. It cannot see an unrecorded account of the same key elsewhere.

## What held

No way was found to have an order applied after "refused", or to get "Paid" from a till without a line in the stall's history. Nor to
carry out a reconciliation or an export's correction twice, through second restores at either end; to have a stranded export both
credited and refunded by an honest ledger; to take over a forgotten account's number; to draw on an allowance beyond its cap; or to
make the Go client or the command line call an order undone while an attempt was out. These were read, and not run.
