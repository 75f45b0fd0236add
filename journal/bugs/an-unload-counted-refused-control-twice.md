# An unload at a full relay counted its control twice

- Kind: wrong answer
- State: fixed
- Test: `api.TestAnUnloadCountsEachParcelThatARelayHadNoRoomForOnce`

## How it showed

A tester of boats and relays found it on real processes. At a relay that was short of disk, a drive of two parcels gave "Skipped 3 pieces".

## What caused it

A pair's control is sent again ahead of each batch of its exports, and was counted each time that it found no room.

## How it was fixed

A request counts no more parcels as finding no room than it had besides that control.

## What it cost

Nothing. No format changed.
