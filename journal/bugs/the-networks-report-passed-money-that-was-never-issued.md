# The network's report passed money that was never issued

- Kind: wrong answer
- State: fixed
- Test: `report.TestTheNetworksDifferenceIsTheAuditsWhateverWasBookedByHand`

## How it showed

A tester, which was a model, had the trustees book 230.00 for 23.00. `audit` failed, and `report network` said that the supply was accounted for. A loss that was rightly booked failed the report instead.

## What caused it

The report added to the supply whatever had been booked by hand, so its difference was zero by construction. It also held two regions to each other over all time, though a restore that is booked as a loss leaves them apart for good.

## How it was fixed

The difference is the audit's: issued, less balances, money in flight and losses. Each region's totals divide its trade by generation, and each generation has between nothing and what is pending in flight. Two regions may differ over an ended generation if the supply is whole.

To bound the flight over all generations at once was tried on paper. In a busy network the old gap then hides in what is pending, and the report is wrong by that much.

## What it cost

`totals.json` has a few more numbers for each peer. A file of 0.4 is still read, and is compared over all time.
