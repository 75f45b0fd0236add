# A refund that overtakes the refusal of its payment is held twice

- Kind: lost data
- State: open
- Test: `audit.TestARefundThatOvertakesTheReturnOfItsPaymentIsNotKept`

## How it showed

A developer found it while fixing [a like bug](a-refund-of-a-payment-that-had-gone-back-made-money.md). Holm refused Ada's 15, was rolled back, and credited it. Cai refunded 5.
Skerry got the refund, and only then the refusal. After the corrections Ada had 105, Cai had her own 100, and 5 was booked as held twice.

## What caused it

Skerry had no reason to refuse the refund when it came, and a refusal returns a payment whole. Both regions list the refund as paid, so their confirmations do not differ about it.

## What was tried

The correction was made to take the whole payment from Cai. The supply was then right, but Ada kept the 5 and Cai was short of it, which is [an earlier bug](a-refund-was-charged-though-its-payment-went-back.md). That was not kept.

To take the 5 from Ada as the payment returns was considered, and not built. Nobody would have ordered it, and she would be charged twice if the refusal proved to be forged, or if Holm forgot the refund.

One fix is left to try: a new kind of correction, by which Skerry takes the refund back and cancels what Holm booked. Later confirmations would have to allow for it, whichever region was restored meanwhile.

## Known issue

If a whole region is rolled back unnoticed, it may credit a payment that it had refused. If the payee refunds some of it, and that refund reaches the payer before the refusal does, the payer keeps both.
No member is short. The audit shows the sum as a negative loss, and the payer's history shows a refund and a return of the same payment. Ask her to pay the refund to the treasury.
