# The follower vouched for files that were rotten or gone

- Kind: lost data
- State: fixed
- Test: `node.TestAFollowerClaimsOnlyWhatItsFilesWouldRestore`, `node.TestADamagedCopyIsAnAlarmAndNothingIsCopiedUntilItIsMended`, `follower_drive.txtar`

## How it showed

A model acting as a tester found it. A byte of the base rotted, or the directory was swapped for a copy, or a drive that was mounted after the start was missing at the next. Payments were still called copied, and no restore had them.

## What caused it

The follower checked only that some state and its last segment had names. It never read the state, and it noted a drive only at its start.

## How it was fixed

It watches every file that a restore would read: sizes and dates before each claim, and content in turn. At a fault it withdraws its claim and reads the copy again. If that is damaged, the nodes raise `follower_copy_damaged`, and it fetches a base and the rotten files. It notes a drive whenever it finds itself on one.

## What it cost

A start first reads the state, the id files and 256 MiB of volumes. A running follower reads up to 6 MiB a second. Rot that changes no date is found only when its turn comes.
