# A till lost the item of a typed payment, or gave no hint of it

- Kind: wrong answer
- State: fixed
- Test: `web.TestASaleThatIsPaidByShortCodeKeepsItsItem`, `web.TestATillPointsOutAPaymentOfItsPriceThatNamesNoSale`

## How it showed

A model acting as a tester paid by short code, and the sale lost its item. Paid to the account's number, the sale stayed "Waiting for payment", with no hint.

## What caused it

A short code gives only the sale's reference, and an account's number not even that.

## How it was fixed

The till keeps each sale's item, and shows it with such a payment. It points out a later payment of the price that names no sale. It does not call that Paid, since it may be for something else.

## What it cost

One small record on the device for each sale that has an item. Other devices do not know the item.
