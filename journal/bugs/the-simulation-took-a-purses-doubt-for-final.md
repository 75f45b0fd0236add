# The simulation took a purse's doubt for a final answer

- Kind: weak check
- State: fixed
- Test: `sim.TestEveryPromiseHoldsOnFixedAndFreshSeeds`

## How it showed

Seed 3981485690000068 failed P2. In a restored region an order was turned away because its purse was
in doubt. A second copy came after the doubt had ended, and was told that the order was void.

## What caused it

The check was wrong. An order at a purse in doubt gets `not_entitled`, whose answer is `not_now`: nothing
is recorded, and the same bytes may be decided later. The simulation knew that of a fence and not of a doubt.

## How it was fixed

The simulation treats a doubt as it does a fence. It still fails if a doubt follows a receipt or a final
rejection, if an order is decided twice, or if a void one is decided. The seed is among the fixed ones.

## What it cost

Nothing.
