# An old charter hid proposals, and a row was paid twice

- Kind: lost data
- State: fixed
- Test: `cli.TestProposalsAreReadWhateverThisMachinesCharterSays`

## How it showed

A model acting as a tester resumed a treasury's payroll on a machine whose charter was from before level 2. A row that awaited approval was paid, and the approval paid it again.

## What caused it

The command line took its own charter's lack of a limit to mean that nothing waits. `pay` and `refund` did the same.

## How it was fixed

It always asks the region.

## What it cost

One more read for a treasury at level 1. A key that is no officer's cannot read proposals, so its preview says that a row which shows as due may be waiting. `approvals.txtar` plays that.
