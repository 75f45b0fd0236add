# A first restore never charged what a purse had taken home

- Kind: lost data
- State: fixed
- Test: `audit.TestWhatAPurseTookHomeBeforeTheFirstRestoreIsChargedThere`

## How it showed

A tester of [an earlier fix](a-restored-purse-came-home-twice.md) found it, on real processes. After a backup Ben paid Ada's purse 50, and it went home with 150. The restore voided his payment.
He had his 50 again, she kept hers, the treasury bore the loss, and `corrections --spent-loads` found nothing to correct. A rollback during a split ended likewise.

## What caused it

Home did not count what came home in a pair's first generation. But a purse's debt can come of a homecoming from before any restart.

## How it was fixed

Every generation counts, in the ledger, in confirmations and in the deep audit.

## What it cost

A row for each purse that has ever come home, and a line for it in a confirmation. After a first restore, `corrections` may say NOT FINAL for one more round.
Trustees who believe a restored region's false claim of a debt can be asked for all that the purse has ever sent home.
