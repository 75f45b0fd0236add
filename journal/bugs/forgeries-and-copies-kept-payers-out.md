# Copies of an early order, and forgeries in many names, kept payers out

- Kind: security
- State: fixed
- Test: `node.TestCopiesOfAnOrderForAFutureGenerationDoNotKeepItsPayerOut`, `ingress.TestForgeriesSpreadOverManyPayersDoNotKeepTheNodesRoom`

## How it showed
A thousand copies of an order signed for a generation yet to begin filled its payer's share of a node for as long as they were sent. Forgeries in 64 names filled the whole
node, for members whom the forger had never seen.

## What caused it
A payer's orders are checked singly, before they get any room, once many useless ones have come in its name. Orders that were merely early did not count
as useless, and no one name had many.

## How it was fixed
Early orders count, and are turned away by that check. While half of a node's room is taken, one forgery puts its name under the check.

## What it cost
On a crowded node a forger can make a payer whose order he has seen wait in a slower class, for ten seconds at a time.
