# The leader's stolen key keeps its region's true cargo off a relay

- Kind: security
- State: open
- Test: `courier.TestJunkUnderTheSendersOwnKeyDoesNotKeepItsCargoOffARelay`

## How it showed

Junk under the same key as the true parcel, for the same records or up to the quota, kept it off a relay. By reading, a relay still takes junk on a drive, under any of the region's keys, for the cargo that it holds. [The source no longer does](junk-from-a-relay-kept-cargo-off-a-drive.md).

## What caused it

A relay sees only a label and one signature. Those of the thief and of the node are the same.

## What was tried

Keeping [each key's parcels by themselves](one-key-keeps-true-cargo-off-a-relay.md) ends the attack for retired keys and for those of the other four nodes. It cannot tell two holders of one key apart.
That would take three signatures on every label, and so a round of signing for each parcel.

## Known issue

The stolen key of a region's leading node can keep its payments from passing through other regions, until another node leads or the key is rotated, and any stolen key can keep a relay from adding them to a drive that holds its junk. They are delayed and not lost, and a direct link or a drive loaded at home still carries them.
