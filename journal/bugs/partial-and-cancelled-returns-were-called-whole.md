# Partial and cancelled returns were called whole

- Kind: wrong answer
- State: fixed
- Test: `web.TestAReturnOfAPartSaysSoInBothHistories`, `web.TestARequestStandsAgainOnceItsReturnIsCancelled`

## How it showed

A model acting as a tester returned 20.00 of 50.00, and read "Returned as asked: 50.00". A cancelled return read as the other party's, and its request stayed hidden.

## What caused it

The memo named only the payment. The line that brings an export back repeats its memo, and the wallet forgot a request once it was met.

## How it was fixed

The memo [names the part](../screens.md#a-return-of-a-part-and-one-that-comes-back), the pages say that a return came back, and the wallet keeps the request.

## What it cost

Earlier memos stay as they were written.
