# One checkpoint key keeps its region's true cargo off a relay

- Kind: security
- State: open
- Test: `courier.TestOneNodesKeyCannotKeepItsRegionsCargoOffARelay`

## How it showed

Junk that one node's key had labelled filled its region's quota at a relay, and a true parcel was turned away. One piece of junk with the same range of indexes did as well.

## What caused it

A label needs one signature, by a key that may even be retired, and a relay cannot see inside. It keeps the first parcel for each range, and has one quota for each source.

## What was tried

A relay now drops [all junk that the destination has seen](a-parcel-of-a-format-to-come-jammed-a-relay.md), but the thief can send more, and a relay that is further off is not told. Nothing else was tried.
The likely fix is a quota and a parcel for each signer, or three signatures on a label.

## Known issue

One stolen key of a region, even a retired one, can keep that region's payments from passing through other regions until the trustees void it. They are delayed and not lost, and a direct link still carries them.
