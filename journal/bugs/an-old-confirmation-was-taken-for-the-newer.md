# Of two confirmations, the older could be taken for the newer

- Kind: wrong answer
- State: fixed
- Test: `cli.fork_in_doubt.txtar`

## How it showed

A tester made a confirmation afresh, as the runbook says, and ran `corrections` with `*.confirmation`. It exited 0, and drafted what was already booked.
The trustees signed, and `submit` refused it all, with the hint to do what had just been done.

## What caused it

A page does not say when it was made. Of two, the one given last was used, and `skerry-2.confirmation` sorts before `skerry.confirmation`.

## How it was fixed

If two pages that begin together differ, `corrections` drafts nothing, says so, and exits 1. Those from before a restart or a rotation are passed over, as before. The runbook says to delete the old file.

## What it cost

The operator must leave the older file out. An old one that is given alone still cannot be told from a new one; the ledger refuses what is drafted twice, as before.
