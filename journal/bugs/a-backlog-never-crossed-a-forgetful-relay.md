# A backlog never crossed a relay that was switched off between its windows

- Kind: crash or hang
- State: fixed
- Test: `courier.TestABacklogCrossesARelayThatIsSwitchedOffBetweenItsWindows`, `courier.TestAPeerThatKnowsNoWayGetsAllTheCargoOnceItHasDeliveredSome`

## How it showed

Two regions never met. The one between them had a window with each, and its machines were off at night. Once more than 16,384 records were unsettled, nothing more crossed.

## What caused it

A relay knows only in memory whom it has reached, so each morning it was a mere guess, and a guess was given nothing of a long backlog. Nor did one relay give a guess what it held.

## How it was fixed

A guess gets the oldest 16,384 records however many wait, and all the rest once an acknowledgement shows that it delivers. Held cargo that is overdue goes to a guess, and to each detour, too.

## What it cost

Samples of cargo for a region that nobody reaches spread to more relays, within each source's quota.
