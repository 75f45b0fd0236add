# A leader whose network alone was slow was never replaced

- Kind: load
- State: fixed
- Test: `consensus.TestAPlainlySlowLeaderIsReplacedWithinHalfASecond`

## How it showed

With 100 ms of delay on the leader's network, the median payment took 310 ms for as long as the delay lasted.

## What caused it

A node judged whether it was slow by its disk and its processor alone.

## How it was fixed

Every message carries timestamps, and a node's round trip to a majority now counts towards [its delay](../failure-detector.md). The test adds 100 ms to the leader's network under a fake clock, on twenty seeds.
On five nodes of two cores, `flood --fail network` [had 36 ms](../under-load.md) in its worst ten seconds. It has not been measured with phones.

## What it cost

Three numbers in every message. Noisy or full machines now hold [needless elections](../scale.md#leaders-hand-over-among-equals).
