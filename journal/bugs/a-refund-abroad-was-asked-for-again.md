# A payment from another island was asked back in full after its refund

- Kind: wrong answer
- State: fixed
- Test: `cli.TestScripts`, `web.TestAPaymentToAnotherIslandIsAskedBackAndThePayeeMayKeepIt`

## How it showed

A payee refunded 30.00 of 30.00, and 15.00 of 40.00, to another island. The payer asked for both back, and the payee was shown 30.00 and 40.00 to return.
The ledger refused both returns, so the 25.00 that was left could not be returned from the request. A payee who believed the list and paid by hand would have paid twice.

## What caused it

A line says what it refunds only within a region. An export counted only if it had a return's memo.

## How it was fixed

The exports to anyone who has asked are looked up, as the till does.

## What it cost

One request for each such export.
