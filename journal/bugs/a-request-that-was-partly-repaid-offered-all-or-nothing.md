# A request that was partly repaid offered all or nothing

- Kind: wrong answer
- State: fixed
- Test: `web.TestAPayeeWhoPaidForSomethingElseCanStillReturnItAll`, `web.TestAReturnIsCheckedAgainAsItIsSent`

## How it showed

A tester, which was a model, repaid 20.00 of 50.00 by hand. The request then offered to return 50.00, or nothing.

## What caused it

The screen warned of a repayment, and left the sum as it was.

## How it was fixed

The wallet and the console offer the rest, and the whole only after *That was for something else*. `mistake return` gives the `refund` for each.

## What it cost

One more press for a payee who has paid for something else.
