# A founder whose ledger hung at its first write did not know it

- Kind: crash or hang
- State: fixed
- Test: `consensus.TestAFounderWhoseMachineHangsAtItsFirstWriteKnowsThatItIsStuck`

## How it showed

In a review of [the fix for restored regions](two-damaged-disks-stopped-a-region-just-restored.md). A founder whose store hung while it recorded the lineage never counted as stuck, so as leader it would not hand over for that.

## What caused it

Only jobs with entries were timed, and that job has none.

## How it was fixed

It is timed like the others.

## What it cost

Nothing.
