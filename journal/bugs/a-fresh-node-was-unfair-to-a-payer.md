# A node that had just started let strangers overtake a payer

- Kind: load
- State: fixed
- Test: `schedule.TestAFreshNodeIsAsFairToAPayerAsOneThatHasTimedManyTurns`

## How it showed
One seed of 3,626 failed at 30f489f (570030437001608). Strangers had 17 turns at the cores while a payment waited, where its share allows 16.

## What caused it
A turn is charged in advance at its class's usual length. That running mean began at zero, so a fresh node undercharged its first dozen turns
of each class, and the less urgent classes had more than their share.

## How it was fixed
The first eight turns of a class make a plain mean. In 5,000 sieges of a fresh scheduler the worst wait fell from 18 turns to 12. The limit in the simulation is unchanged.
An independent review read it and found no fault: a first turn that stalls counts for 10 ms at most, and is soon averaged away.

## What it cost
Nothing.
