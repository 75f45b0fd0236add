# A fraud examiner's review

Someone who wrote none of the code read the ledger, the audit, the orders, the Go client, the money commands, the wallet and the
till, and tried to be paid twice, to get a wrong answer, and to do wrong that the deep audit would pass. The hunt was by reading.
Each of the 18 findings was then shown by a test that failed. Fourteen are fixed.

## Fixed

| What was found | The cure | Test |
|---|---|---|
| A member who paid a wrong address before a backup, and the right one after it, was charged at the treasury's cost and then refunded. She ended 70 up | What the treasury stands in for is a debt, repaid out of stranded refunds | `audit.TestAStrandedRefundFirstRepaysTheTreasuryThatStoodIn` |
| Corrections made one region at a time, as the runbook advises, left a member with 100 or with 20, according to which boat came first | And out of later corrections | `audit.TestCorrectionsComeToTheSameWhicheverRegionConfirmsFirst` |
| An unanswered thaw, sent again, lifted a later freeze. The runbook only warned of it | A thaw is dated | `ledger.TestAThawNeverUndoesAFreezeThatCameAfterItWasSigned` |
| A recovery drafted while the region's date was ahead undid a later one. Caps share the rule | An order dated over a day ahead replaces none | `ledger.TestARecoveryDraftedWhileTheDateWasAheadUndoesNoLaterOne` |
| One registrar or treasurer who saw a draft could use up its id, and so kill a recovery, a cap or the lifting of a fence | A draft's id is kept for its kind of order | `ledger.TestNoOtherOfficerCanUseUpTheIDOfADraft` |
| A second device said of a sale that had been paid, "did not pay it. Nothing was paid" | It says only what it knows | `web.TestASaleIsPaidOnceByTwoDevicesAfterARefusal` |
| A device that had not heard of a purse offered to pay from home a sale that the purse had paid | It asks home first | `web.TestASaleIsPaidOnceByADeviceThatHasNotHeardOfThePurse` |
| `audit --deep` exited 0 on books that said they were fenced, which it holds to no statement. A lying node can say that of any books | It exits 5 | `disaster.txtar` |
| The deep audit passed a purse that had been told of a read-only or revoked key | What purses were told must be the account's states, in order | `audit.TestAPurseThatWasToldOfAKeyWithoutTheRightIsFound` |
| It passed a revocation that a purse was never told of | And must end with the present one | `audit.TestARevocationThatAPurseWasNeverToldOfIsFound` |
| It passed a second credit that was made across a restart: of an export that had gone back as stranded | Answers about closed generations are checked by their root | `audit.TestACreditOfAnExportThatWentBackAsStrandedIsFound` |
| It passed a correction that credited an import again | It is a finding. The ledger still obeys the trustees, who could as well change the balance outright | `audit.TestACorrectionThatCreditsAnImportAgainIsFound` |
| It lacked two of the ledger's rules: the order of caps, and that an invitation ends with its registrar's office | It has them | `audit.TestAnOlderOrderThatUndidANewerIsFound`, `audit.TestAnInvitationThatOutlivedItsRegistrarIsFound` |
| It condemned sound books for ever if an account was recovered during a jump of the clocks, and again after it | It does not rank such a pair | `audit.TestARecoveryAfterTheDateHasComeBackIsNoFinding` |

A debt could have been avoided by holding a charge back until the refund came. But the refund comes only once the fence is down,
when the member can spend it. A debt lapses with the generation, so that a treasurer who has collected it by hand does not collect it
again after the next fire. An undated thaw is still taken, as an order with no deadline is; the command line always dates one.

The earlier checks missed these for two reasons. The simulation counts a charge as settled once the treasury has paid it, and the supply
does add up, so nothing asked who was left with the money. And the audit's test changes each field of each line and order, but no
record that the region sends abroad, and its story has no jump of the clocks.

## Left

- **A refund to another region that a restore forgot** is charged again, but no longer counts against its payment, so the stall can
  refund that sale a second time. A confirmation does not say which payment a refund was for.
- **A purse opened after the backup** gets its loads again, while the treasury is charged for its payments to other regions. They name
  it by a number that the region has forgotten. Its local payments are forgotten in any case.
- **A recovery or cap that is dated in the future, and kept until that date,** still undoes those drafted meanwhile. Signers are warned,
  and submitting it early has it refused for ever.
- **The deep audit does not check a load's `keys_as_of`.** One set too high makes a purse ignore the revocations that follow.

## What held

No way was found to have an order applied after "refused", or to get "Paid" from a till without a line in the stall's history. Nor to
carry out a reconciliation or an export's correction twice, through second restores at either end; to have a stranded export both
credited and refunded by an honest ledger; to take over a forgotten account's number; to draw on an allowance beyond its cap; or to
make the Go client or the command line call an order undone while an attempt was out. These were read, and not run.
