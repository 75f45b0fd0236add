# Lost machines that heard of a restore halted the living region's trade

- Kind: crash or hang
- State: fixed
- Test: `ledger.TestBooksLeftBehindWriteNothingInTheRestoredRegionsGeneration`

## How it showed

Machines given up for lost were switched on, and were fenced by the restore's amendment. A peer then saw two histories of one stream, and halted it.

## What caused it

The amendment began the new generation before it put the fence up. In between, the books restated the treasury's standing allowance, in a generation that belongs to the restored region.

## How it was fixed

The fence goes up first.

## What it cost

Nothing.
