# A restore gave a second daily limit

- Kind: lost data
- State: fixed
- Test: `audit.TestAForgottenPaymentCountsAgainstTheDailyLimitOnceItIsCorrected`

## How it showed

A model acting as a tester found it. 30.00 went abroad under a limit of 30.00, and a restore forgot it. After its correction, 30.00 more left.

## What caused it

A correction moved the money, and did not count it.

## How it was fixed

From level 3, a correction that charges a payer for a payment, a refund or a load counts against her limit. The deep audit counts it too.

## What it cost

The export's date is not known, so it counts for a day from its correction. Until that is booked it is not counted, and a forgotten local payment, which is void, never is.
