# Recovery ended while the refund of a sale that was paid twice was at sea

- Kind: lost data
- State: fixed
- Test: `losses.TestStoriesThatOnceWentWrongEndWell`

## How it showed

In one of 110,000 random stories, a trader refunded a payment, and a correction then credited him with another of the same sale. The next round was final.
His refund was cancelled and came back, and he kept both payments.

## What caused it

A round waited for exports that bear on a payment which a loss had touched. The refund was of the sale's other payment, which no loss had.

## How it was fixed

A sale is judged as a whole, so a loss that touches one of its payments touches them all.

## What it cost

Such a round ends only after the next link or boat.
