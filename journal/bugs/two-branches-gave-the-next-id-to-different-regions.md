# Two branches of a charter gave the next id to different regions

- Kind: crash or hang
- State: fixed
- Test: `cli.TestBranchesThatEachAddedARegionCanBeMended`, `cli.TestNoRegionIsAddedUnderAnotherIDThanItsNames`

## How it showed

Trustees who signed on two machines approved two amendments of one number. One added Holm as region 3, and the other Voe. No later amendment could bring the two charters to one state.

## What caused it

A new region was given the next free id of the drafter's charter, and a region keeps its id for ever.

## How it was fixed

A new region's id follows from its name and the network's id, and `sign` refuses any other. So each branch can add what the other did, and the fork is mended like any other.
No stream changes its meaning, so no money is touched. [Two names can still have one id](rival-regions-under-one-id-cannot-be-mended.md).

## What it cost

A region that joins has an id from 256 to 65,535, which shows in the ids of exports to it. If its name gives an id that is taken, it must have another name.
