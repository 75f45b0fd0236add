# The wallet lost sight of a purse's money

- Kind: wrong answer
- State: fixed
- Test: `web.TestALoadAfterARecallShowsThoughThePurseWasPaidUnseen`, `web.TestAPursesPaymentToHomeDoesNotEmptyIt`, `web.TestARemovedPhoneShowsNoLoadAsOnItsWay`

## How it showed

A model acting as a tester found it. With its island out of reach, a purse that held money showed "Came home 0.00". A removed phone showed a load as on its way for ever.

## What caused it

Any arrival from a purse was taken for all of it, and the sums assumed that nobody pays a purse. A removed phone went by its last summary.

## How it was fixed

Only a homecoming empties a purse, and a load that followed the recall stays in it. Where the wallet cannot tell, it says that any rest is out of reach. A removed phone lists nothing as on its way.

## What it cost

The wallet says more often that it cannot tell.
