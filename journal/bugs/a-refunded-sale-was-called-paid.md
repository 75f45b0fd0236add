# The wallet called a refunded sale paid

- Kind: wrong answer
- State: fixed
- Test: `web.TestARefundedSaleIsNotCalledPaid`, `web.TestARemovedDeviceDoesNotCallARefundedSalePaid`

## How it showed

A model acting as a tester had a shop refund a sale in full, and opened its link again. The wallet said Paid and paid nothing.

## What caused it

The wallet asked only for the order's receipt and its export.

## How it was fixed

A sale's screen reads the refunds that are `about` its payment, unless it has only just sent it. So does the question to the member's other account.

## What it cost

Opening a paid code again reads the history since its payment. A device that cannot read all of that says that refunds are not known.
