# A wallet said "Already paid" of money that was on its way, or had come back

- Kind: wrong answer
- State: fixed
- Test: `web.TestAPaymentThatIsOnItsWayOrCameBackHasNotPaidASale`, `web.TestAnEarlierPaymentToAnotherIslandIsNotSaidToHaveGoneThrough`

## How it showed

A member paid a code on another island from home, and asked to cancel. Her other device said "Already paid", which she could show the trader, and would not pay from the purse
even once the money was back.

## What caused it

Any receipt that was not a refusal counted as a payment, though an export's receipt says only that the money has left.

## How it was fixed

The wallet reads the export. It says "Already sent" and keeps asking until that is settled. If the money comes back, it offers to pay.
Nor does the warning about an earlier payment say that an export went through.

## What it cost

One more read, and reads every two seconds while such a screen is open.
