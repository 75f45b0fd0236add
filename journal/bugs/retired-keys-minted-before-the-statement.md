# Retired keys minted where only the amendment had arrived

- Kind: security
- State: fixed
- Test: `ledger.TestRetiredKeysMintNothingWhereOnlyTheAmendmentHasCome`, `ledger.TestAThiefsStatementDoesNotLetHisOlderKeysOutliveTheNextAmendment`, `ledger.TestRetiredKeysForgeNoIndexThatWasWrittenAfterTheirTime`, `courier.TestARelayKeepsCargoThatWaitsForItsSourcesNewKeys`, `cli.rotation.txtar`

## How it showed

A region held the trustees' amendment that replaced a peer's keys, and still credited an export that the old keys made up afterwards. Simulation seed 1319568013000026 met it.
The threat model was then narrowed, and the simulation's forger was made to wait for a statement.

## What caused it

Only a statement by the new keys limited the old ones, and without a limit everything passed. The limit was also the stream's size when that statement was made, which may be weeks after the rotation.

## How it was fixed

Nothing new is taken under older keys until a statement by the keys in force has come. Such cargo is skipped as early, which a relay keeps and a source sends again.
A statement now says how long each stream was at the rotation. `submit` passes the amended region's statement on with the amendment, as links and drives do.
The simulation's forger waits for nothing.

## What it cost

True cargo under old keys waits for one statement wherever the amendment travelled alone, and a member who hands in such a certificate meanwhile is told "not now".
A statement after a rotation lists it for each peer (its format is now 3), a receipt has one more count (the link protocol is now 2), and the store's format changed.
