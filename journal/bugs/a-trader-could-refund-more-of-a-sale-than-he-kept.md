# A trader could refund more of a sale than he had kept

- Kind: wrong answer
- State: fixed
- Test: `audit.TestATraderCanRefundJustWhatHeKeptOfASaleThatWasPaidTwice`

## How it showed

A tester found it under a random load. Home paid a sale of 15, Cai refunded 10, and a restore forgot both. Ada's purse paid the sale, and the corrections left Cai with 5.
He could still refund all 15 of the purse's payment, and ended 10 down.

## What caused it

After the correction the purse's line stands for both payments, but it counted only its own refunds.

## How it was fixed

It counts the larger of the two payments' refunds, which is what the trader has given up. No money moves.

## What it cost

The ledger's rule changed, so it is part of format 12 of the store.
