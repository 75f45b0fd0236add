# The wallet hid the history and the pending payments of a replaced purse

- Kind: wrong answer
- State: fixed
- Test: `web.TestTheWalletShowsAndCancelsWhatAReplacedPurseHasSent`

## How it showed

A model acting as a tester found it. Once home had replaced a purse, its owner could not see in the wallet what it had paid, or cancel what it had on its way.

## What caused it

The wallet knew one purse for each island. Only the command line read the others.

## How it was fixed

A purse's screen lists the earlier ones, each with its pending payments and a link to its statement. The present purse signs a cancel, since a replaced one takes no order.

The first try took the list from the account's summary, and lost it now and then: a feed's summary does not have it.

## What it cost

One more read when a purse's screen opens. The first screen still shows only the balance that is coming home.
