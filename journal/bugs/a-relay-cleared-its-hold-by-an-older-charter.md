# A relay cleared its hold by an older charter, and kept parcels that nobody could open

- Kind: crash or hang
- State: fixed
- Test: `courier.TestARelayDropsWhatItsCharterHasSpoiledWheneverItLearnsOfThat`, `courier.TestAParcelThatWasCheckedUnderAnOlderCharterDoesNotSlipIntoAHold`, `replica.TestWhoeverSeesAnAmendmentInTheLedgerFindsItInTheCharter`

## How it showed

`resealed.txtar` failed about once in ten on busy cores, and a model acting as a tester traced it. A region had replaced all five nodes.
A relay still told the source that it held the old parcels, so they were never sealed afresh, and later payments waited behind them. No money was lost.

## What caused it

The courier cleared its hold once, when it first saw an amendment in the ledger. It went by the node's charter, which was published a moment later, and so could still be the old one.
A parcel that had been checked under the old charter could also be stored after the clearing.

## How it was fixed

The spool keeps the newest charter that it has been shown, under its own lock. It clears itself whenever it is shown a newer one, and judges each parcel by that one as it stores it.
Every node shows it the charter five times a second, and before each answer that lists what is held.
A replica also publishes its charter and its fence under the store's lock.

## What it cost

Nothing. A parcel of a closed generation is now counted as received, where it used to be kept until the next amendment.
