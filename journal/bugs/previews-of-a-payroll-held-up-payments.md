# A treasurer's previews held up every payment

- Kind: load
- State: fixed
- Test: `payroll.TestAFileIsNotReadForACallerWhoHasGone`

## How it showed

A model acting as a tester asked each node for twelve previews of 20,000 rows to one payee, and hung up. Payments took over a second long afterwards.

## What caused it

Each preview compared every row with each of its payee's payments, took no turn, and could not be cancelled.

## How it was fixed

Rows are matched through maps. A node plans one payroll at a time, counts the files that wait against its memory for bodies, and stops when the caller has gone.

The tester's scripts were run again with `--run` added.

## What it cost

A treasurer's preview waits for a colleague's at the same node.
