# The receipt for a corrected sale's refund named no export

- Kind: wrong answer
- State: fixed
- Test: `web.TestThePagesReadWhatACorrectionBooks`, `api.TestAProposedRefundOfACorrectedLineNamesItsPayer`

## How it showed

A model acting as a tester refunded a sale that a correction had credited. The till said Refunded while the money was pending, and `refund` named the treasury.

## What caused it

The API and the command took the line's own counterparty, which is the treasury.

## How it was fixed

The API asks the ledger where the refund goes, and the command names the payer. So does a proposal of such a refund, which had shown the second officer the treasury as its payee.

## What it cost

Nothing.
