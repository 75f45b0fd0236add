# The simulation copied a running store file by file

- Kind: weak check
- State: fixed
- Test: `sim.TestEveryPromiseHoldsOnFixedAndFreshSeeds`, `sim.TestCopyingARunningStoreFailsEveryTime`

## How it showed

CI failed on the fixed seed 1146 with "copying a disk: open /store/000075.sst: file does not exist". The same commit had just passed in a fresh clone.

## What caused it

To see whether a repaired volume was sound, the judge copied the whole disk of a running store. Pebble deletes obsolete tables on a goroutine of its own, and one went between the listing and the opening.
With a pause of 50 ms between the two, four replays of six failed at the same simulated millisecond. The product was not at fault.

## How it was fixed

The judge opens the one volume that it checks. Every other copy is of a log, of a clone, or of a node that is down.
An attempt to copy a running store now fails the seed every time.

## What it cost

Nothing. The seeds, the stories and the check are the same.
