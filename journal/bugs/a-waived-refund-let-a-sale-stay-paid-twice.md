# A waived refund let a sale stay paid twice

- Kind: wrong answer
- State: fixed
- Test: `losses.TestStoriesThatOnceWentWrongEndWell`

## How it showed

On real nodes, a region was rolled back and cured, and a sale of 33 was paid twice. The trader disowned a refund of 3, and the trustees waived its charge.
The loop ended, and he kept 66.

## What caused it

Any waived correction closed the case of the payment on which it bore. The search's trustees waived only loads. After the move `spare` they waive refunds too.

## How it was fixed

A waived refund counts like any other, and leaves the case open.

## What it cost

Nothing.
