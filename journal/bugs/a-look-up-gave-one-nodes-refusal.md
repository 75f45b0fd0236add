# A look-up gave a refusal that only one node had made

- Kind: wrong answer
- State: fixed
- Test: `api.TestALookUpNeverGivesARefusalThatOnlyOneNodeMade`

## How it showed

Four nodes paid an order. The fifth, whose ledger differed, was asked what had become of it, and said `insufficient_funds`. It did so in three runs of three.

## What caused it

Only the answer to a submitted order was [held for a second node](../agreement.md#holding-a-refusal). A member whose answer is lost looks the order up.

## How it was fixed

A refusal that is looked up is held in the same way.

## What it cost

One swap of digests for each such look-up, unless a peer is already known to agree.
