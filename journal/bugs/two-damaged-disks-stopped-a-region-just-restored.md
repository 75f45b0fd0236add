# Two damaged disks stopped a region that had just been restored

- Kind: crash or hang
- State: fixed
- Test: `consensus.TestARestoredRegionOutlivesTwoDamagedDisksBeforeItsFirstCommit`, `consensus.TestFourFoundersOutliveALostMachineBeforeTheirFirstCommit`, `consensus.TestAFoundersMachineNamesTheLineageOnlyOnceItsPinDoes`

## How it showed

The simulation's seed 4230067213133205303 ended with "the network has not recovered". A region was
restored from a backup. Before its first commit one node's disk was emptied, and another's ledger
was found corrupt. A leader was elected, but nothing ever committed, and neither node was mended.

## What caused it

A restored founder's ledger names only that founder's share of the lineage, until the first entry is
applied. Other nodes would refuse a copy of it, so the leader did not tell them to fetch one. But
the founders are suspect at first, so four of them must hold the first entry, and the fourth could
take no entry until it had a copy. Each waited for the other. A region that is founded with
amendments begins in the same way.

## How it was fixed

Once a founder has pinned the lineage, it writes that lineage into its ledger's bookmark, without
waiting for an entry. The ledger can then be copied like any other. The rules for a quorum and for
accepting a copy are unchanged, and so is the simulation.

## What it cost

One small write to the ledger when the founders meet.
