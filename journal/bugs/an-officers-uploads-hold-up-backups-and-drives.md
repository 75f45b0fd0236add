# One officer's uploads hold up backups and drives

- Kind: crash or hang
- State: fixed
- Test: `api.TestAnUploadEndsWithItsOfficersSuspension`, `api.TestOneOfficerCannotHoldEveryTurnOfALimiter`

## How it showed

A tester, which was a model, kept 32 slow unloads open at each node with a registrar's key. Backups and drives failed, even after its suspension and dismissal. Slow bodies at `/v1/cargo/health` could do the same to the operator's other routes.

## What caused it

All officers shared 32 turns, and an upload judged its key only at its start.

## How it was fixed

One key holds at most 8 turns of any limiter, and an upload is judged at each read.

## What it cost

An officer's ninth request at once to one node waits.
