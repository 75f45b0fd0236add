# A refund names no payment until its volume is back

- Kind: wrong answer
- State: fixed
- Test: `api.TestARefundsLineIsTheSameWithoutItsPaymentsVolume`

## How it showed

The outside check's `history-later` found it, run by a model. Before `backup refill`, a `refund_received` line came without `about`, and afterwards with it. Nothing else differed. A line is promised never to change, so that scenario can fail.

## What caused it

`about` was not stored. It was read from the refunded payment's line, and left out if that lies in a volume which the node lacks.

## How it was fixed

From level 4 [a line keeps its meaning](../meaning-of-a-line.md#from-level-4-a-line-keeps-it).

## What it cost

About 25 bytes on a local refund's line. A line from before level 4, and a refund of one, still need the volume, and say `incomplete` without it.
