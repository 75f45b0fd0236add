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

A relay's load writes the lost control again, and an unload lets the exports go once all that the damaged file is named for is sound or acknowledged. The unload counts exports that it left, and parcels that found no room.

## What it cost

The first fix let the exports go by the source's newest statement, and so [passed a cancel that none counted](a-damaged-cancel-that-no-statement-counts-is-passed.md). `unload` now exits 1 at a relay that is full. No format changed.
