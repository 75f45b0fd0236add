# A killed founding or restore could not be repeated

- Kind: crash or hang
- State: fixed
- Test: `home.TestAFoundingThatWasCutShortCanBeRepeated`, `cli.killed_restore.txtar`

## How it showed

After a kill, `init found` said that the node had already founded its region, and `backup restore` that it already held a ledger.

## What caused it

The home was marked as founded first, and a half-filled data directory looked like a full one.

## How it was fixed

The home is marked last. A file in the data directory says that it is being filled, until that is done or the node starts, and a
repeat clears what lies beside it unless the log was written.

## What it cost

Nothing.
