# A mark that was left behind proves an old disk, if its node went on by a vouch

- Kind: lost data
- State: open
- Test: `consensus.TestADiskThatComesBackWithItsMarkLosesNoPaymentMadeOnAVouch`

## How it showed
An independent review found it. Two nodes are down. A third is stopped, its disk is copied, and it is started without its second device. An operator
truthfully vouches for it, and payments are made. Then the copy and the device both come back, among the two that were down. The three go on without those payments.

## What caused it
A run without a mark ordinarily promises nothing until three others have logged it, so that every majority knows the mark to be stale. A vouch lets it
go on when only two have.

## What was tried
Nothing was built. The three hold the very bytes that they would hold had the third node stayed off, as with
[a resumed snapshot](resumed-snapshot-among-nodes-that-heard-nothing.md), and in that history they must pay. Refusing the vouch while the device is
missing would not help: it is the last resort, and the operator would have to take the device out of the node's settings, which leaves the same mark behind.

## Known issue
If an operator vouches for a node whose second device is missing, and later that device comes back together with a copy of the disk made just before,
payments made meanwhile can be lost. Erase such a device before using it again.
