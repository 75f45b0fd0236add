# A payment that was taken back, and given again, ignored its refund

- Kind: lost data
- State: fixed
- Test: `audit.TestAPaymentThatIsTakenBackAndGivenAgainIsGivenLessItsRefund`, `audit.TestAPayeeIsNotChargedARefundWhoseRefusalWasForgedIfItsPaymentWentBack`

## How it showed

A developer found it by running restores at random after [another fix](a-refund-that-overtakes-a-refusal-is-held-twice.md). Cai had refunded 5 of 15, and a correction took back the other 10.
Later restores made the payment stand, and a correction gave her all 15. She had 5 too many.

The reverse could happen too. If a thief had forged a refusal of her refund, she lost the whole payment, and was then charged for the refund as well.

## What caused it

Only the correction that takes a payment back looked at its refunds. Those that came after it did not.

## How it was fixed

A payment that is given again is given less what was spared, and the rest of it can be refunded. A refund is not charged while its payment stands taken back.

## What it cost

One more read for each correction. A draft names the whole sum, though less may be given or taken.
