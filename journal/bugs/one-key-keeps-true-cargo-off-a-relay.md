# One checkpoint key keeps its region's true cargo off a relay

- Kind: security
- State: fixed
- Test: `spool.TestOneNodesKeyCannotKeepItsRegionsCargoOffARelay`, `courier.TestTrueCargoPassesTwoRelaysThatAreFullOfJunk`, `courier.TestAnAnswerThatIsCutShortStillTellsACallerWhatIsHeldOfItsCargo`, `courier.TestARelayedExportDoesNotPassACancelThatAnotherNodeSealed`

## How it showed

Junk that one node's key had labelled filled its region's quota at a relay, and a true parcel was turned away. One piece of junk with the same range of indexes did as well.

## What caused it

A label needs one signature, by a key that may even be retired, and a relay cannot see inside. It keeps the first parcel for each range, and has one quota for each source.

## How it was fixed

A relay keeps, lists and forwards each key's parcels by themselves. At the quota, the key that holds most gives way. Its answer says which key sealed what it holds, so a source leaves out only what its own node sealed,
and another relay only what it holds under the same key. Junk that is skipped makes only its own key's parcels rest. [The leader's own present key](the-leaders-stolen-key-keeps-cargo-off-a-relay.md) was dealt with later.

An answer lists 4,096 spans at most, and at first they were in order of keys. A review found that one key's scattered junk, or a hub's honest copies, then pushed out a caller's own,
which it would send again at every review. Now each key's first span of a stream comes before any second, and the caller's before others'.

## What it cost

The link's protocol is now `islandline-link/3`, and parcels that an older version held are not read, so their sources send them again. After a source changes leader, a relay is sent what it holds once more,
and the copies share the quota until the destination has them. So of a backlog that filled the quota, the newer half is let go, and comes again later.
