# One lost volume stopped all trade with a neighbour

- Kind: crash or hang
- State: fixed
- Test: `node.TestACancelThatNeedsALostVolumeHoldsUpNothingElseAndIsAnsweredOnceThatIsBack`, `node.TestTheLeaderSaysThatImportsWaitForALostVolume`

## How it showed

A tester had Skerry credit a payment from Holm, and burn before it answered. The salvaged disk lacked the volume with that payment. After the restore every new payment between the two stayed pending, both ways, and no alarm said why.
The same came of cancelling an export that waited under a cap, in a volume that all five had lost.

## What caused it

The answer to such a cancel request needs the archived slice as an exhibit. No node could bring it, so the whole slice of control records failed, with the outcomes in it. Exports wait behind control records.

## How it was fixed

If no node in reach has the volume, the node cuts those requests out, and proposes the rest. The ledger's rules and formats are as they were. A request that is left out is not acknowledged, so it comes again, and is answered once the volume is back.
Exports do not wait for it. Its own export has arrived already, so none can overtake it. The alarm `history_needed` names the region and the export.

## What it cost

Each time that the request comes again, it costs an entry of the log that changes nothing. At first it did not come again on a live link, which was [a new bug](a-cancel-that-awaited-a-volume-was-dropped.md).
The export itself [stayed pending](exports-in-a-lost-volume-never-settle.md).
