# The test of a sweep's cost passed over no run

- Kind: weak check
- State: fixed
- Test: `store.TestNoEntryCostsMuchMoreThanItsSizeWhateverCameBefore`

## How it showed

In a full run of `make mutants` at ef968b82, the planted bug `cost-sweep-in-one-entry` survived a test that it named.

## What caused it

The test made room with a new cap. That has every run judged again, which other bounds limit. The bound on runs that are passed over was never reached.

## How it was fixed

It first makes room by a delivery, for one export behind 65,534 that do not fit.
The planted bug is caught again.

## What it cost

Nothing.
