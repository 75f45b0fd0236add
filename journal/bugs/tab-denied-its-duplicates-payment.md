# A tab said "Nothing was paid" of a payment that its duplicate had made

- Kind: wrong answer
- State: fixed
- Test: `web.TestNoTabDeniesAPaymentThatItsDuplicateHasMade`

## How it showed

A tab was duplicated on the form of a payment that was not a sale. In one the order was not accepted, and the other then made it. The first went on saying that nothing was paid, and offered to try again.

## What caused it

An order that is turned away leaves its id free, and a duplicated tab has the same id. Only the screens of sales looked again.

## How it was fixed

The screen of any order that failed rereads it from the device's disk, and follows a later order under that id.

## What it cost

A read of the disk every two seconds while such a screen is in view.
