# The outbox passed a similar row, and a mistyped id

- Kind: lost data
- State: fixed
- Test: `later_orders.txtar`

## How it showed

A model acting as a tester left a `pay` unanswered. A payroll with that payee and amount was then paid too, and so was a retry with one wrong digit in its `--id`.

## What caused it

The outbox stopped only identical rows, and nothing that had an id.

## How it was fixed

A saved payment stops a row that it would hold if it were made. An unused id is refused if it is within four bytes of a saved twin's dated, random one.
To refuse every twin was weighed. But programs give equal payments their own ids on purpose.

## What it cost

Nothing.
