# A later correction hid what level 1 had spared

- Kind: wrong answer
- State: fixed
- Test: `losses.TestStoriesThatOnceWentWrongEndWell`

## How it showed

The search found it among 24,000 random stories. Level 1 undid a payment, and spared the trader its refund. After two more restores, level 2 credited the payment again, and he kept 15 too much.

## What caused it

Cases read the history for what was spared only if some correction's row was of level 1. The later correction had taken that row.

## How it was fixed

They read it if the region has any correction, and the network was founded at level 1.

## What it cost

In such a network, a round reads the history twice.
