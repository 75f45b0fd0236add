# A till asked again for a code that had been called off

- Kind: wrong answer
- State: fixed
- Test: `web.TestATillSaysThatACodeWhichWasCalledOffCanNeverPay`

## How it showed

A model acting as a tester scanned a code that its buyer had called off. The till said "Not confirmed", and to scan it again before taking any other payment.

## What caused it

The region answers `id_conflict`, with the first receipt as `earlier`. The pages dropped that.

## How it was fixed

The till takes `earlier` as the answer. If a different order has the id, it says that the code can never pay, and that the buyer may have paid from another device.

## What it cost

Nothing.
