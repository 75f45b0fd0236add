# A refund names no payment until its volume is back

- Kind: wrong answer
- State: open
- Test: `api.TestARefundsLineIsTheSameWithoutItsPaymentsVolume`

## How it showed

The outside check's `history-later` found it, run by a model. Before `backup refill`, a `refund_received` line came without `about`, and afterwards with it. Nothing else differed. A line is promised never to change, so that scenario can fail.

## What caused it

`about` is not stored. It is read from the refunded payment's line, and left out if that lies in a volume which the node lacks.

## What was tried

Nothing was built. To refuse the read would let a lost volume hide later lines, and to store `about` needs a new format.

## Known issue

It is in [the limits](../../docs/limits.md#known-issues).
