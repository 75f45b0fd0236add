# A forged refund to anyone blocked the true one

- Kind: wrong answer
- State: fixed
- Test: `audit.TestAForgedRefundToAnotherAccountLeavesRoomForTheTrueOne`

## How it showed

A tester of the day's fixes suspected it, and a test bore that out. A thief of Holm's keys forged a refund of Ada's payment, and sent it to Ben. Until that was corrected, Cai's true refund came back as `already_refunded`, though Ada had had none.

## What caused it

The payer's region [summed the refunds of a payment](a-payment-was-refunded-twice-across-a-restore.md) whoever they were paid to.

## How it was fixed

It sums them for each account that they go to. Every true refund of a payment goes to the same one.

## What it cost

The key of that sum is a few bytes longer. It is part of format 11 of the store.
