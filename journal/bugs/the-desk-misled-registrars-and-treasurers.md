# The desk misled registrars and treasurers

- Kind: wrong answer
- State: fixed
- Test: `web.TestASecondRegistrarOnOneBrowserActsUnderHerOwnKey`, `web.TestAThawLeavesAHandOverWaitingUntilItIsWithdrawn`, `web.TestAnAccountThatIsFrozenAndClosedIsShownAsBoth`, `web.TestATreasurerFindsAPaymentBehindAThousandLaterLines`

## How it showed

Models acting as testers found a second registrar's acts under the first one's key, a thawed account called frozen, a frozen one called only closed, and a search that showed a blank.

## What caused it

The console used its oldest key, and a fixed sentence. An account has one `state`. The search read one page.

## How it was fixed

A browser holds one key for each office, a hand-over can be withdrawn, the API gives `frozen` apart, and the search reads on. [The journal](../screens.md) has the options.

## What it cost

Nothing.
