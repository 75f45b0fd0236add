# After a change of authority, an old charter was locked out with a false hint

- Kind: wrong answer
- State: fixed
- Test: `cli.authority.txtar`

## How it showed

A tester changed the authority as the runbook says. Once the nodes were renewed, a command line with the unamended charter reached none. `charter --update` failed too, and said to try another region.

## What caused it

Such a charter cannot trust the new certificates, which is right. But the hint was the one for a region that is down, and the runbook did not say to update first.

## How it was fixed

The hint now names `charter --from FILE`. The runbook has everyone update before the renewals, and has the homes backed up afterwards.

## What it cost

Nothing.
