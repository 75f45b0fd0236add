# The front at full size, and what stands in the way

**The problem.** Nobody had shown 8,000 phones a second, or run the pooled and batched peaks on [the event loop](event-loop.md).

## A question for a borrowed machine

At what rate does each of the three peaks give way on 32 cores that run nothing else, and are the nodes then out of processor, or waiting?
The shared machine cannot say: other work keeps the nodes from their cores.
