# The audit said that everything was settled during a split

- Kind: wrong answer
- State: fixed
- Test: `cli.audit_in_a_split.txtar`

## How it showed
A region that was cut off had an export pending. `audit --settled`, asking its neighbour, said that everything was settled and exited 0.

## What caused it
A statement of any age counted as current, so long as nobody else had heard of anything later. That is true of every region that is cut off.

## How it was fixed
The audit says "settled" only if every region answered for itself, and otherwise names those that did not. `--settled` asks them all, whatever
`--region` says. From a drive it says only that nothing was pending when the statements were made.

## What it cost
`audit --settled` fails unless the auditor's machine can reach every region. A region asked without its operator's key gives the last statement that it made by itself,
which is a second old in a small network and at most fifteen minutes old in any.
