# Refunds of a sale that were charged in two rounds were not added up

- Kind: lost data
- State: fixed
- Test: `audit.TestRefundsOfASaleThatAreChargedInDifferentRoundsAreAllCounted`

## How it showed

An independent review of [a fix](a-correction-took-back-more-of-a-sale-than-the-trader-kept.md) found it. Cai refunded 5 of a sale, Holm rotated its keys, and he refunded 5 more. A restore forgot it all.
Ada's purse paid the sale again, and he refunded 10 of that. The trustees booked the proved refund first, and the rest later. He ended with nothing of the 5 that he had kept.

## What caused it

The credit gave only the refunds that were still to be charged, and the books knew only the others. The larger sum was taken for the whole.

## How it was fixed

The credit gives every true refund that the peer has credited, whether or not it has been charged yet.

## What it cost

A plan that credits a sale reads that peer's confirmations once more.
