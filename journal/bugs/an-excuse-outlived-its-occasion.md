# An old excuse let two old disks erase a payment

- Kind: lost data
- State: fixed
- Test: `consensus.TestAnExcuseDoesNotCoverDisksThatGoBackAfterIt`

## How it showed
An independent review found it. An operator excused a node that was down. Two of the four were cut off at once, the excused node was mended, and it
acknowledged a payment with the other two. Those two later came back on old disks, and the four went on without the payment, on nobody's word.

## What caused it
A node kept an excuse until it heard the excused node, or three clean ones. One that was cut off heard neither, and kept it for ever.

## How it was fixed
Disks go back only between boots, so an excuse also ends when any other voter is heard from under a new boot.

## What it cost
If one of the four restarts in the moment between the word and the region's return, `status` asks for the word again.
