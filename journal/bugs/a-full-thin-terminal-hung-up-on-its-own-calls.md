# A full thin terminal hung up on its own calls

- Kind: load
- State: fixed
- Test: `courier.TestAThinTerminalThatHearsItsOtherLinksTakesNoLossForAClosedWindow`, `courier.TestAThinTerminalIsPatientAndAlwaysProbesThePeerForWhichMostWaits`

## How it showed

A model ran 200 regions on many machines. After a split, a region with 128 kbit/s took 320 s to settle. Its terminal was full of calls that opened and died, and 35 exports to the capital waited for over four minutes.

## What caused it

It gave a reply 15 s, though that queued at its own terminal, and took six seconds of its own losses for a closed window. Each call that it ended was made again.
Only the eight peers that were reached last are probed eagerly. Those were the ones whose calls kept dying, so the capital was probed every five minutes.

## How it was fixed

A thin terminal with many links waits a minute for a reply, and as long for a lost packet while it hears them. The peer for which most waits is always probed eagerly.
The run [has not been repeated](../reopening-links.md#on-many-machines-and-a-thin-terminals-collapse), and its callers are as impatient as before.

## What it cost

A thin region with many links leaves a peer's frozen leader after a minute, and not 15 s. At first an idle one did too, as a tester, which was a model, found.
