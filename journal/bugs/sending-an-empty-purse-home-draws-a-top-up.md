# Sending an empty purse home draws a top-up

- Kind: wrong answer
- State: fixed
- Test: `ledger.TestAPurseThatIsSentHomeDrawsNothingMore`

## How it showed

A tester, which was a model, sent an empty purse home. The answer was "Nothing changed", and 100.00 left home for the purse. In a split, a top-up that was already asked for landed afterwards and stayed.

## What caused it

The order was refused for lack of funds before it ended the allowance, and every such refusal asked for a top-up. Any load ended forwarding.

## How it was fixed

From level 5 the order is accepted, with no export. Only a refused spend asks for a top-up, and one that lands after the order goes home again.

## What it cost

Such a receipt has no `export`.
