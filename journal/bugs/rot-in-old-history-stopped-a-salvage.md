# Rot in old history stopped a salvage

- Kind: lost data
- State: fixed
- Test: `node.TestRotInOldHistoryDoesNotKeepTheNewestPaymentsFromASalvage`, `node.TestASalvageWarnsOfAnUnreadableSectorInTheLog`, `cli.nightly.txtar`, `cli.salvage.txtar`

## How it showed

With one bad byte in a closed volume, or one unreadable sector anywhere, `backup salvage` made nothing. The operator was left with last night's backup, and the day's payments were lost.
A disk that was still fetching its history gave a file that `backup verify` refused without saying what it held, though it restores. For a corrupt store, nothing told of the way to save its log.

## What caused it

Salvage copied the disk, and then wrote every volume, and gave up at the first error of either.

## How it was fixed

It copies an unreadable sector as zeros, and warns if that was in the log. It leaves out a volume that has rotted. Both commands say which volumes a file lacks, and that it can be restored.
For a corrupt store, the error and the runbook say to put last night's backup under the log first.

## What it cost

A salvage reads the closed volumes once more. A region that is restored without a volume makes no backup until it is given that volume.
