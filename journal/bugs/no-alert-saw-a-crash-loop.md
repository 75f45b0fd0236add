# No alert saw a node that kept crashing

- Kind: weak check
- State: fixed
- Test: `house.TestAlertsFireWhenTheyShould`

## How it showed

By reading. A node that crashed every few minutes, and was restarted each time, raised nothing.

## What caused it

`NodeDown` wants five minutes without an answer, and `NodeWaiting` ten with nothing but "not ready". Each crash or answer began the count afresh.

## How it was fixed

`NodeRestarting` fires on a fourth new start within half an hour.

## What it cost

Nothing.
