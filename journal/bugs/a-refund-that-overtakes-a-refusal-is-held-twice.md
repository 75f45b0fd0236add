# A refund that overtook the refusal of its payment was held twice

- Kind: lost data
- State: fixed
- Test: `audit.TestARefundThatOvertakesTheReturnOfItsPaymentIsNotKept`, `audit.TestARefundThatOvertookARefusalStaysRightThroughRestoresAndCures`

## How it showed

A developer found it while fixing [a like bug](a-refund-of-a-payment-that-had-gone-back-made-money.md). Holm refused Ada's 15, was rolled back, and credited it. Cai refunded 5.
Skerry got the refund, and only then the refusal. After the corrections Ada had 105, Cai had her own 100, and 5 was booked as held twice.

## What caused it

Skerry had no reason to refuse the refund when it came, and a refusal returns a payment whole. Both regions list the refund as paid, so their confirmations do not differ about it.

## How it was fixed

The comparison of two confirmations looks up the payment of each refund, if the payee's region has lost history since. If the payer keeps that payment whole, the trustees are given a new correction, which makes the refund void.
It takes the refund from the payer and out of the supply, which cancels what the payee's region booked. Confirmations list it as credited and void.
If the payee's region then forgets the refund, nothing more is taken. If a restore makes the payment stand again, the refund is given again.

To take the whole payment from Cai was tried first, and left her short. To take the 5 as the payment returns would have been by nobody's order.

## What it cost

The payer holds both until her region is corrected, though it may have lost nothing. That needs `--unproved` unless its own books show the payment as returned, and the refusal cannot be a thief's.
The comparison reads both regions' pages up to four times more, and keeps those refunds in memory. A reconciliation has a ninth remedy, which older programs refuse. The store is at format 12.
