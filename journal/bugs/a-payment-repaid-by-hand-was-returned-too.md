# A payment that was repaid by hand was returned too

- Kind: lost data
- State: fixed
- Test: `web.TestAPayeeWhoRepaidByHandIsWarnedBeforeSheReturnsItAgain`, `web.TestAPayeeWhoRepaidFromAPurseOrToOneIsWarned`, `web.TestATreasurerWhoRepaidByHandIsWarned`, `web.TestAReceivedPaymentIsGivenBackWithNoRequest`

## How it showed

A model acting as a tester repaid by hand, as the wallet advised. The request stood, and *Return it* paid again.

## What caused it

Only refunds count against a request, and the wallet could refund only what had been asked for.

## How it was fixed

The pages [name later payments](../screens.md#repaying-by-hand), and `mistake return` refuses. A received payment has *Give it back*.

## What it cost

A payee who has paid for something else uses `refund`.
