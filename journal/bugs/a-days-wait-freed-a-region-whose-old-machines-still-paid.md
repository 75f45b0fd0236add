# A day's wait freed a restored region while its old machines still paid

- Kind: lost data
- State: fixed
- Test: `cli.TestNoWaitLetsARestoredRegionSpendWhileItsOldMachinesAreUnaccountedFor`

## How it showed

It was listed as a limit, until a model that read the list saw that the proof covered only the old machines. Three that still ran, or started with wiped clocks, went on paying. A day later the restored region reopened, with nobody asked about them, and spent the same money.

## What caused it

The day's wait was the default, and it stops only machines that stayed off and kept their clocks.

## How it was fixed

`recover` and `reconcile` draft no lift, `sign` signs none, and `recover` submits none, until the trustees say what became of the old machines. See [the decision](../accounting-for-old-machines.md), and [what is left](lost-machines-that-cannot-know-still-spend.md).

## What it cost

The region stays read-only until all but two of its old machines are accounted for, or the trustees sign an override. A script that waited out the day must add `--unaccounted`.
