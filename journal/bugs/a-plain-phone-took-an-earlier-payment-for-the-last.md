# A plain phone took an earlier payment for the last

- Kind: wrong answer
- State: fixed
- Test: `ussd.TestTheMenuDoesNotTakeAnEarlierPaymentForASaleThatWasNotPaid`

## How it showed

A model acting as a tester paid 3.00, confirmed a second sale of 3.00 while the region was stalled, and dialled again. The menu said "Last: Paid 3.00".

## What caused it

The gateway asked the region about the last payment before it saved the yes. A yes that never reached the gateway read the same.

## How it was fixed

A yes is saved first, so it ends as *Not paid*. Once a payment like the last has been offered, the menu says that the repeat was not paid.

## What it cost

Nothing.
