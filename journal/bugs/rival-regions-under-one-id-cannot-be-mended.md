# A fork in which both branches added a region under one id cannot be mended

- Kind: crash or hang
- State: open
- Test: `charter.TestBranchesThatAddedDifferentRegionsUnderOneIDCanBeMended`

## How it showed

The trustees signed two amendments of one number. One added Holm as region 3, and the other Voe. No later amendment could bring the two charters to one state.

## What caused it

A region keeps its id and its name for ever, since both are in addresses and streams. No amendment removes one.

## What was tried

Nothing yet. An amendment could retire or renumber a region, but every peer's streams and totals under that id would have to be settled first.

## Known issue

If the trustees sign two rival amendments that add different regions under one id, the network stays divided for good. Add a region only from a
charter that is known to be up to date.
