# One bad bit stopped a pair's exports on a ferry for good

- Kind: crash or hang
- State: fixed
- Test: `api.TestAFerrysExportsGoOnOnceItsDamagedControlIsLoadedAgain`, `api.TestAnUnloadSaysThatARelayHadNoRoom`

## How it showed

A tester of boats and relays found it on real processes. One bit flipped in a file of control on a drive that went between two relays. No later export of that pair was passed on, in four voyages,
and `courier unload` exited 0. It was as silent when the relay had no room.

## What caused it

[An earlier fix](a-drives-export-passed-its-skipped-cancel.md) held exports back until a load cleared a relay's damaged file away. Only the source and the destination do that,
and nobody clears a file in a newer format. The unload dropped every count of cargo that it was only to pass on.

## How it was fixed

The exports go once all the control that the source's newest statement on the drive counts is sound there, or acknowledged. The unload counts exports that it left, and parcels that found no room.

## What it cost

[A damaged cancel that no statement counts](a-damaged-cancel-that-no-statement-counts-is-passed.md) may be passed. Availability: the damaged file stays on such a drive, so the pair's exports wait whenever
the drive lacks control that is not yet acknowledged, as after `load --new`. Formatting the drive ends that. `unload` now exits 1 at a relay that is full. No format changed.
